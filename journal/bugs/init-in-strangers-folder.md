# Another user put their own key in a new cluster's folder

**How it showed.** Another user made `spanvm-JOB` first. `spanvm init` accepted it, that user replaced `keys/`, and the nodes adopted their key.

**Cause.** `init` checked only the folder `keys`, which it had just made. `deploy/spanvm.sbatch` checked nothing when it resumed, and followed a link
of that name.

**Fix.** `init` makes or checks its folder as it would a state folder. The batch script refuses a folder that is a link, that others can write in, or
that holds anything of another user's, before it reads or removes anything. A separate review found that a folder *below* the
stranger's was still accepted. Now no folder or link on the way may be another user's, if it lies where everybody can write. Other folders above, such
as a team's, are taken on the user's word, as `docs/security.md` says.

**Test.** `tests/defects/security/init-in-strangers-folder`; `folder_that_others_can_write_in_is_refused`,
`folder_below_one_that_a_stranger_made_in_a_public_place_is_refused` and
`slurm_job_refuses_a_folder_that_is_not_its_own_before_it_touches_anything` among the acceptance tests.

**Cost.** `spanvm init .` is refused in a folder that a team shares. So is any state folder below a colleague's folder in `/tmp`, even for root.
