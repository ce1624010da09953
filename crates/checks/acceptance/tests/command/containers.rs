//! `run --container`, with each form that a container comes in.

use std::collections::BTreeSet;
use std::process::Command;

use spanvm_acceptance::Sandbox;

use crate::programs::through_a_loss;
use crate::{PROTECTED, exits, linux, on_host, refused, script, succeed};

/// Makes a root with the host's shell, and `save`, which adds an image of some layers to the OCI layout `oci`.
const START: &str = r#"mkdir -p box/{bin,etc,root,opt/old} oci/blobs/sha256
    cp -L --parents /usr/bin/dash $(ldd /usr/bin/dash | grep -o '[[:space:]]/[^ ]*') box
    ln -s /usr/bin/dash box/bin/sh; touch box/etc/{gone,kept} box/root/own
    blob() { set $1 $(sha256sum $1); cp $1 oci/blobs/sha256/$2; echo "{\"digest\": \"sha256:$2\"}"; }
    save() {
        echo '{"architecture": "'$1'", "config": {"Env": ["OWN=a $b", "CHOSEN=own", "PATH=/bin"]}}' >config; shift
        echo "{\"config\": $(blob config), \"layers\": [$(for layer; do blob $layer; done | paste -sd,)]}" >manifest
        blob manifest >>manifests; echo "{\"manifests\": [$(paste -sd, manifests)]}" >oci/index.json; touch oci/oci-layout
    }"#;
const APPTAINER: &str = r#"mkdir -p box/.singularity.d/env; echo 'export OWN="a \$b" CHOSEN=own' >box/.singularity.d/env/90-environment.sh"#;
const LOOK: &str = r#"echo "$OWN, $CHOSEN"; : >~/new >/tmp/new; echo ~/* /tmp/* /etc/* /opt/*"#;
const VARIABLES: &str = "a $b, the user's; $x\n";
const FILES: &str = "/root/new /root/own /tmp/new /etc/gone /etc/hosts /etc/kept /opt/old\n";

fn prepare(more: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    on_host(&sandbox, &format!("{START}\n{more}"));
    sandbox
}

fn run_in(sandbox: &Sandbox, container_and_flags: &str, script: &str) -> Command {
    let mut command = linux(sandbox, &format!("--container {container_and_flags}"));
    command.args(["--env", "CHOSEN=the user's; $x", "--", "sh", "-ec", script]);
    command
}

#[test]
fn unpacked_root_has_its_variables_under_the_users() {
    let sandbox = prepare(&format!("{APPTAINER}; mkfifo box/pipe; tar -czf exported.tgz -C box ."));
    for name in ["box", "exported.tgz"] {
        assert_eq!(succeed(&sandbox, &mut run_in(&sandbox, name, LOOK)).stdout, [VARIABLES, FILES].concat());
    }
    assert!(!sandbox.path("box/root/new").exists());
}

#[test]
fn sif_runs_through_a_loss_with_the_jobs_files() {
    let sandbox = prepare(&format!(
        "{APPTAINER}; mksquashfs box part -quiet; echo copied >a; echo shared >b; truncate -s 1M disk"
    ));
    let wrap =
        "/usr/lib/spanvm/open-container part; PATH=/run/containers/readers/bin; siftool new out/box.sif
        siftool add --datatype 4 --parttype 2 --partfs 1 --partarch 2 --alignment 4096 out/box.sif part";
    succeed(&sandbox, &mut script(&sandbox, "--in part --out made", wrap));
    let job = format!(
        "echo ready; read go; {LOOK}; read a <a; read b </data/b; echo $a $b >out/both; echo $go >/dev/vdb"
    );
    let flags = format!("made/box.sif {PROTECTED} --in a --share b:/data/b --disk disk --out result");
    let finished = through_a_loss(&sandbox, &mut run_in(&sandbox, &flags, &job));
    assert_eq!(finished.stdout, ["ready\n", VARIABLES, FILES].concat());
    assert_eq!(on_host(&sandbox, "cat result/both; head -1 disk"), "copied shared\ngo\n");
    on_host(&sandbox, "truncate -s -100K made/box.sif");
    refused(&sandbox, &mut run_in(&sandbox, "absent.sif", ":"), "--container");
    assert!(exits(&sandbox, &mut run_in(&sandbox, "made/box.sif", ":"), 125).stderr.contains("cut short"));
}

#[test]
fn saved_image_has_its_variables_and_lacks_what_its_layers_removed() {
    let sandbox = prepare(
        r#"tar -czf base -C box .; mkdir -p next/{etc,opt}; touch next/etc/.wh.gone next/opt/{.wh..wh..opq,new}; tar -cf top -C next .
        save arm64 base; save amd64 base top; tar -cf oci.tar -C oci .
        echo '[{"Config": "config", "Layers": ["base", "top"]}]' >manifest.json; tar -czf docker.tgz manifest.json config base top"#,
    );
    let expected = format!("{VARIABLES}/root/new /root/own /tmp/new /etc/hosts /etc/kept /opt/new\n");
    for name in ["oci", "oci.tar", "docker.tgz"] {
        assert_eq!(succeed(&sandbox, &mut run_in(&sandbox, name, LOOK)).stdout, expected, "{name}");
    }
}

#[test]
fn container_that_cannot_be_opened_is_refused_with_the_cause() {
    let sandbox = prepare(
        "mkdir bad; tar -czf base -C box .; head -c 100K base >short; cp short bad/a
        save arm64 base; tar -cf bad/b -C oci .; save amd64 short; tar -cf bad/c -C oci .; save amd64 base; tar -cf bad/d -C oci .",
    );
    let job = "for file in bad/*; do in-container $file true 2>log || echo $? $(tail -1 log); done";
    let finished = succeed(&sandbox, &mut script(&sandbox, "--in bad", job));
    let mut lines = finished.stdout.lines();
    for cause in ["neither a SIF nor a tar", "only for: arm64", "its layer blobs/", "several images"] {
        assert!(
            lines.next().is_some_and(|line| line.starts_with("125 spanvm: ") && line.contains(cause)),
            "{finished}"
        );
    }
}

#[test]
fn result_at_the_containers_top_is_kept_with_the_disk() {
    let sandbox = prepare("");
    let job = "echo whole >/contigs";
    let shared = script(&sandbox, "--share box --out result", &format!("in-container box sh -c '{job}'"));
    for (mut command, root) in
        [(run_in(&sandbox, "box --out result", job), "/container"), (shared, "/run/containers")]
    {
        let finished = exits(&sandbox, &mut command, 125);
        assert!(finished.stderr.contains("disk is kept"), "{finished}");
        // The container's links are left out.
        exits(&sandbox, sandbox.spanvm("cp").args([root, "rescued"]), 125);
        assert_eq!(on_host(&sandbox, "find rescued -name contigs | xargs cat; rm -r rescued"), "whole\n");
    }
}

#[test]
fn layers_give_the_files_that_umoci_gives_however_they_are_saved() {
    let sandbox = prepare(
        r#"cp -L --parents /usr/bin/find $(ldd /usr/bin/find | grep -o '[[:space:]]/[^ ]*') box
        mkdir -p box/opt/real next/opt/{new,way}; ln -s /opt/real box/opt/way; echo lower | tee box/opt/first box/opt/old/file >next/opt/first
        ln next/opt/{first,second}; ln -s real next/opt/old; touch next/opt/{new/.wh.absent,way/tool}
        tar -cf base -C box .; tar -cf top -C next opt/{first,second,old,new,way/tool}; tar --delete -f top opt/first
        umoci init --layout made; umoci new --image made; for layer in base top; do umoci raw add-layer --image made $layer; done
        umoci raw unpack --rootless --image made expected
        xz base; echo '{"architecture": "amd64"}' >config; echo '[{"Config": "config", "Layers": ["base.xz", "top"]}]' >manifest.json
        tar -cf docker.tar manifest.json config base.xz top"#,
    );
    let list = "find opt ! -type d -printf '%p %y %n %s %l\\n'";
    let sorted = |text: &str| text.lines().map(String::from).collect::<BTreeSet<_>>();
    let expected = sorted(&on_host(&sandbox, &format!("cd expected; {list}")));
    assert!(expected.contains("opt/second f 2 6 ") && expected.contains("opt/real/tool f 1 0 "));
    for name in ["made", "docker.tar"] {
        let finished = succeed(&sandbox, &mut run_in(&sandbox, name, &format!("cd /; {list}")));
        assert_eq!(sorted(&finished.stdout), expected, "{name}");
    }
}

#[test]
fn export_that_ends_between_two_files_and_index_that_names_itself_are_refused() {
    let sandbox = prepare(
        r#"tar -b1 -cf cut.tar -C box .; truncate -s -1024 cut.tar; digest=$(printf %064d 0); touch oci/oci-layout
        echo '{"manifests": [{"digest": "sha256:'$digest'"}]}' | tee oci/index.json >oci/blobs/sha256/$digest"#,
    );
    for name in ["cut.tar", "oci"] {
        assert!(exits(&sandbox, &mut run_in(&sandbox, name, ":"), 125).stderr.contains("cut short"));
    }
}

#[test]
fn link_that_a_container_would_follow_elsewhere_is_no_success() {
    let sandbox = prepare("echo own >box/etc/passwd");
    let link = |target| format!("echo whole >/tmp/a; in-container box sh -c :; ln -s {target} out/link");
    succeed(&sandbox, &mut script(&sandbox, "--share box --out plain", &link("/tmp/a")));
    assert_eq!(on_host(&sandbox, "cat plain/link"), "whole\n");
    exits(&sandbox, &mut script(&sandbox, "--share box --out result", &link("/etc/passwd")), 125);
    exits(&sandbox, sandbox.spanvm("cp").args(["out", "result"]), 125);
    assert!(!sandbox.path("result/link").exists());
}

#[test]
fn variables_reach_a_program_in_a_container_as_the_caller_has_them() {
    let sandbox = prepare(&format!("{APPTAINER}; cp /usr/bin/printenv box/bin"));
    succeed(
        &sandbox,
        &mut script(&sandbox, "--detach --share box --env CHOSEN=job --env odd.name=1", "sleep 999"),
    );
    let mut exec = sandbox.spanvm("exec");
    exec.args("--env OWN=visit --env IFS=x -- in-container box printenv OWN CHOSEN odd.name IFS".split(' '));
    assert_eq!(succeed(&sandbox, &mut exec).stdout, "visit\njob\n1\nx\n");
}

#[test]
fn opening_a_container_is_no_work_that_keeps_the_disk() {
    let sandbox = prepare("tar -cf box.tar -C box .; touch a");
    for name in ["box", "box.tar"] {
        let finished =
            succeed(&sandbox, &mut run_in(&sandbox, &format!("{name} --in a:/a --out result"), ":"));
        assert!(!finished.stderr.contains("disk is kept"), "{finished}");
    }
}

#[test]
fn commands_in_a_shared_root_see_each_others_files_while_they_run_and_afterwards() {
    let sandbox = prepare("");
    let job = "mkfifo looked written
        in-container box sh -ec '[ ! -e /work ]; : >looked; : <written; read line </work; echo $line' &
        : <looked; in-container box sh -c 'echo whole >/work'; : >written; wait $!
        in-container box sh -c 'read line </work; echo $line'";
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--share box", job)).stdout, "whole\nwhole\n");
}
