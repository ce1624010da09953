# For scripts that run deploy/spanvm.sbatch on three servers, with stand-ins for Slurm's commands in `bin`. The file `left` has the time left.
script=$PWD/deploy/spanvm.sbatch
. "$(dirname "$0")/../common.sh"
mkdir bin scratch && echo UNLIMITED >left
cat >bin/scontrol <<'END'
#!/bin/sh
[ "$1" = show ] || exit 1
if [ "$2" = hostnames ]; then printf 'a\nb\nc\n'; else echo NodeAddr=127.0.0.1 RealMemory=4096; fi
END
printf '#!/bin/sh\necho 1 RUNNING $(cat left)\n' >bin/squeue
cat >bin/srun <<'END'
#!/bin/sh
until [ "$1" = --nodelist ]; do shift; done; shift 2
[ "$1" != --immediate=10 ] || shift
exec "$@"
END
chmod +x bin/*
run_in_slurm() {
    PATH=$PWD/bin:$PATH SPANVM=${SPANVM:-${spanvm:?}} SPANVM_SCRATCH=$PWD/scratch SPANVM_NODE_MEMORY=512M \
        SLURM_JOB_ID=1 SLURM_JOB_NODELIST=abc bash "$script" --cpus 1 --memory 128M "$@"
}
