# A result made a link of the user's lead out of `--out`

**How it showed.** `--out` held the user's link `mine` to `a/../thesis`. The guest left a link `a` to `.`, and `mine` then led to `../thesis`. The next program
that wrote there, or through a link of the guest's to it, wrote outside.

**Cause.** A new link was judged by where it leads, and by the links that end beyond it. A link that passes it and climbs back was missed.

**Fix.** At its first link, a client looks through `--out` for links that have `..` after a name. Only the user makes those. A link is left out if one of them passes its place.

**Test.** `no_link_chooses_where_the_users_link_climbs_to` in `crates/tools/job/tests/users_files.rs`.

**Cost.** All of `--out` is listed once if the results hold a link (not measured). A harmless link on the way of such a link is left out too, and the client says so.
