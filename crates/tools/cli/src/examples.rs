//! What each command's `--help` ends with.

pub const PROGRAM: &str = "\
Examples:
  spanvm run --nodes 4 --cpus 8 --memory 2G              a shell, on four nodes on this machine
  spanvm run --in reads.fa -- grep -c '>' reads.fa       a command, as if it ran here
  spanvm init lab --cluster 10.0.0.1:7100,10.0.0.2:7100,10.0.0.3:7100
  spanvm help run                                        more about one command";

pub const RUN: &str = "\
Examples:
  spanvm run --nodes 4 --cpus 8 --memory 2G
  spanvm run --nodes 4 --in reads.fa --out result -- minia -in reads.fa -out out/genome
  spanvm run --workdir . -- minia -in reads.fa -out genome
  spanvm run --share /data/reads --scratch 500G --in params.v2:params --out result -- COMMAND…
  spanvm run --container megahit.sif --share reads.fq.gz --out result -- megahit --12 reads.fq.gz -o out/genome
  spanvm run --config lab/cluster.toml --state run1 --cpus 384 --memory 1.5T -- nproc

Sizes are written 512M, 4G or 1.5T. QEMU's -m, -smp, -kernel, -initrd, -append, -hda and -nographic work too.

Exit status:
  COMMAND's own, which is 128+N if signal N ended it, and so 137 if the guest killed it for memory
  125  spanvm's own error            130, 143  Ctrl-C or SIGTERM ended it
  126  COMMAND cannot be run         141       whatever read stdout went away
  127  COMMAND was not found         129       a hangup; the guest runs on
  75   the guest was suspended";

pub const ATTACH: &str = "\
Examples:
  spanvm attach --state run1 >>job.out
  spanvm attach --state run1 <reads.fa >>job.out       if the job has not read all of that stdin";

pub const EXEC: &str = "\
Examples:
  spanvm exec --state run1                                   a shell
  spanvm exec --config lab/cluster.toml -- free -m
  spanvm exec --state run1 --tty -- top";

pub const LOGS: &str = "\
Example:
  spanvm logs --state run1 --follow";

pub const LIST: &str = "\
Example:
  spanvm list --json";

pub const STATUS: &str = "\
Examples:
  spanvm status --state run1
  spanvm status --config lab/cluster.toml --json";

pub const TOP: &str = "\
Examples:
  spanvm top --state run1
  spanvm top --state run1 >screen.txt      one screen, as plain text";

pub const METRICS: &str = "\
Examples:
  spanvm metrics --state run1
  spanvm metrics --config lab/cluster.toml --address 10.0.0.9:9464";

pub const PROFILE: &str = "\
Example:
  spanvm profile --state run1 --seconds 30 --flame-graph run1.svg";

pub const PLAN: &str = "\
Examples:
  spanvm plan --cpus 384 --memory 1536G --nodes 10 --server-memory 192G --server-cores 48
  spanvm plan --cpus 384 --memory 1536G --nodes 8 --node-memory 174G --link-gbit 100 --json
  spanvm plan --config lab/cluster.toml --memory 1.6T

Exit status:
  0  the guest fits in RAM, protected      1  it needs disk, is not protected, or it or its files do not fit";

pub const STOP: &str = "\
Examples:
  spanvm stop --state run1 >>job.out
  spanvm stop --config lab/cluster.toml --force";

pub const SUSPEND: &str = "\
Examples:
  spanvm suspend --state run1
  spanvm suspend --config lab/cluster.toml";

pub const RESUME: &str = "\
Examples:
  spanvm resume --state run1 >>job.out
  spanvm resume --state run1 --config moved/cluster.toml     the nodes' folders are at other addresses";

pub const CP: &str = "\
Examples:
  spanvm cp --state run1 /job/out result
  spanvm cp --from copy-of-node1 --from copy-of-node2 /job/out result";

pub const RM: &str = "\
Example:
  spanvm rm --state run1";

pub const ADD_NODE: &str = "\
Example:
  spanvm add-node --state run1";

pub const EVICT: &str = "\
Examples:
  spanvm evict --state run1 10.0.0.3:7100 10.0.0.4:7100";

pub const RESIZE: &str = "\
Examples:
  spanvm run --config lab/cluster.toml --state run1 --memory 1T --max-memory 2T --cpus 256 --max-cpus 384 -- COMMAND…
  spanvm resize --state run1 --memory 1.5T --cpus 320

If the nodes lack the room, it says how much, and changes nothing. Add a node, and ask again.";

pub const DRAIN: &str = "\
Examples:
  spanvm drain --state run1 10.0.0.3:7100
  spanvm drain --config lab/cluster.toml 10.0.0.3:7100";

pub const RECOVER_DISK: &str = "\
Examples:
  spanvm recover-disk --state run1
  spanvm recover-disk --from copy-of-node1 --from copy-of-node2 --to data.img";

pub const IMAGE: &str = "\
Examples:
  spanvm image build --out my-image flye soapdenovo2:amd64
  spanvm image build --out my-image --add my-assembler";

pub const INIT: &str = "\
Example:
  spanvm init lab --cluster 10.0.0.1:7100,10.0.0.2:7100,10.0.0.3:7100 --node-memory 174G";

pub const KEYGEN: &str = "\
Example:
  spanvm keygen keys";

pub const NODE: &str = "\
Examples:
  spanvm node --config lab/cluster.toml --state /var/lib/spanvm
  spanvm node --listen 10.0.0.4:7100 --peers 10.0.0.1:7100,10.0.0.2:7100 --keys keys --state /var/lib/spanvm";

pub const COMPLETIONS: &str = "\
Examples:
  source <(spanvm completions bash)
  spanvm completions zsh >~/.zfunc/_spanvm";
