//! The user's own program runs, whether it was built for x86-64, against a sysroot or in the guest, while a node is lost.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use spanvm_acceptance::{Finished, Sandbox, Signal, guest, program};

use crate::{LIMIT, PROTECTED, on_host, script, strike_devices, succeed};

const EMULATED: &str = "the guest emulates x86-64 programs";

/// Needs zlib, OpenMP and the C++ library. It prints a checksum once it has read a line.
const SOURCE: &str = r#"
#include <iostream>
#include <zlib.h>
int main() {
    int threads = 0;
    #pragma omp parallel num_threads(3) reduction(+ : threads)
    threads++;
    std::string line;
    std::cout << "ready" << std::endl;
    std::getline(std::cin, line);
    std::cout << threads << ' ' << crc32(0, (const Bytef *)line.data(), line.size()) << '\n';
}"#;
const SOURCE_OUTPUT: &str = "ready\n3 3060306774\n";

/// Runs a job that prints `ready`, and kills the node with the devices before the job gets a line of input.
#[track_caller]
pub fn through_a_loss(sandbox: &Sandbox, command: &mut Command) -> Finished {
    let mut run = sandbox.start(command);
    run.wait_for("ready\n", LIMIT);
    strike_devices(sandbox, Signal::KILL);
    run.send(b"go\n");
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stderr.contains("rolled back"), "{finished}");
    finished
}

#[test]
fn x86_binaries_just_run_and_the_user_is_told_once() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("tool.cpp"), SOURCE).unwrap();
    on_host(&sandbox, "g++ -fopenmp -o tool tool.cpp -lz; cp /bin/dash .");
    // Several meet the emulator before it is unpacked. A program's name, arguments and status pass through both ways.
    let job = r#"named() { (exec -a name ./dash -c 'echo $0; exit 7') || echo $?; }
        for i in 1 2 3; do ./dash -c 'echo "$1"' - 'a b' >>early & done; named >first; wait
        [ "$(cat early first; named)" = "$(printf '%s\n' 'a b' 'a b' 'a b' name 7 name 7)" ]
        ./tool"#;
    let finished =
        through_a_loss(&sandbox, &mut script(&sandbox, &format!("{PROTECTED} --in tool --in dash"), job));
    assert_eq!(finished.stdout, SOURCE_OUTPUT);
    assert_eq!(finished.stderr.matches(EMULATED).count(), 1, "{finished}");
}

#[test]
fn x86_assembler_in_a_container_gives_right_contigs() {
    let sandbox = Sandbox::new();
    let genome = ["--length", "5000"];
    succeed(
        &sandbox,
        Command::new(program("spanvm-bench")).args(["reads", "reads.fa", "--seed", "1"]).args(genome),
    );
    on_host(
        &sandbox,
        "mkdir -p box/{bin,etc}; set /usr/bin/{dash,minia}
        cp -L --parents $@ $(ldd $@ | grep -o '[[:space:]]/[^ ]*' | sort -u) box",
    );
    symlink("/usr/bin/dash", sandbox.path("box/bin/sh")).unwrap();
    let job = "chroot box /bin/sh -c :; before=$(cat /proc/mounts)
        in-container /mnt/box sh -ec '[ ! -e /usr/bin/bash ]; echo ready
            minia -in reads.fa -kmer-size 31 -abundance-min 3 -nb-cores 2 -out out/genome >/dev/null 2>&1; read line'
        [ \"$before\" = \"$(cat /proc/mounts)\" ]";
    let flags = "--nodes 4 --cpus 2 --memory 1G --share box --share box:/mnt/box --in reads.fa --out result";
    through_a_loss(&sandbox, &mut script(&sandbox, flags, job));
    succeed(
        &sandbox,
        Command::new(program("spanvm-bench")).args(["check", "result/genome.contigs.fa"]).args(genome),
    );
}

#[test]
fn container_keeps_its_links_and_sees_the_guests_inputs_shares_and_mounts() {
    let sandbox = Sandbox::new();
    on_host(
        &sandbox,
        "mkdir -p box/{bin,etc,opt,data} reads; cp -L --parents /usr/bin/dash $(ldd /usr/bin/dash | grep -o '[[:space:]]/[^ ]*') box
        ln -s /usr/bin/dash box/bin/sh; ln -s /etc/passwd box/users; ln -s /opt box/srv; touch box/opt/clash
        echo own >box/etc/passwd; echo tool >box/opt/tool; echo read >reads/a",
    );
    let flags = "--share box:shared --share reads:/data --in reads/a:/opt/deep/a --in reads:/srv/clash";
    let job = r#"mkdir -p '/mnt/my disk' /scratch; mount -t tmpfs none '/mnt/my disk'; cd /scratch
        cp -a /job/{shared,copied}; for box in copied shared; do in-container /job/$box sh -ec '
            for file in /users /opt/tool /data/a /opt/deep/a /srv/clash/a; do read line <$file; echo $line; done
            pwd >here; echo mounted >"/mnt/my disk/note"'
            cat here /mnt/*/note; rm here /mnt/*/note
        done"#;
    let finished = succeed(&sandbox, &mut script(&sandbox, flags, job));
    assert_eq!(finished.stdout, "own\ntool\nread\nread\nread\n/scratch\nmounted\n".repeat(2));
}

#[test]
fn link_with_two_meanings_is_refused_unless_the_user_has_chosen_one() {
    let sandbox = Sandbox::new();
    on_host(
        &sandbox,
        r#"mkdir -p box/etc; echo host >other; echo own >box/etc/passwd; ln -s "$PWD"/other box; ln -s /etc/passwd box/both
        cp -L --parents /usr/bin/dash $(ldd /usr/bin/dash | grep -o '[[:space:]]/[^ ]*') box"#,
    );
    crate::refused(&sandbox, &mut script(&sandbox, "--in box", "cat box/both"), "--container");
    let hosts = succeed(
        &sandbox,
        &mut script(&sandbox, "--in box --in /etc/passwd", "cmp passwd box/both; cat box/other"),
    );
    assert_eq!(hosts.stdout, "host\n");
    let mut run = crate::linux(&sandbox, "--in box -- in-container box /usr/bin/dash -ec");
    let own = succeed(&sandbox, run.arg("[ ! -e /other ]; read line </both; echo $line"));
    assert!(own.stdout == "own\n" && own.stderr.contains("box/other"), "{own}");
}

#[test]
fn cpuinfo_has_x86_flags_and_no_long_word_once_an_x86_program_runs() {
    let sandbox = Sandbox::new();
    on_host(
        &sandbox,
        "mkdir box; cp -L --parents /usr/bin/cat $(ldd /usr/bin/cat | grep -o '[[:space:]]/[^ ]*') box",
    );
    let job = "for cat in box/usr/bin/cat 'in-container box cat' cat; do
        $cat /proc/cpuinfo | awk '/^flags.* sse4_2 / { flags++ } length($NF) > 32 { long++ } END { print flags + 0, long + 0 }'; done";
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--cpus 2 --in box", job)).stdout, "2 0\n".repeat(3));
}

#[test]
fn runner_that_an_image_holds_is_not_used() {
    let sandbox = Sandbox::new();
    symlink(guest("linux"), sandbox.path("built")).unwrap();
    on_host(
        &sandbox,
        r"cp -rL --sparse=always built image; printf '#!/bin/sh\nexit 1\n' >old; chmod +x old
        printf 'cd /usr/sbin\nrm runner\nwrite old runner\ncat runner\n' | /usr/sbin/debugfs -w -f - image/rootfs.ext4 >log
        grep -q 'exit 1' log",
    );
    let finished = succeed(&sandbox, sandbox.spanvm("run").args(["--image", "image", "--", "echo", "hello"]));
    assert_eq!(finished.stdout, "hello\n");
}

#[test]
fn program_for_another_cpu_is_refused_by_name() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("bin")).unwrap();
    let elf = |class: u8, cpu: u8| [b"\x7fELF", &[class, 1, 1][..], &[0; 9], &[2, 0, cpu], &[0; 99]].concat();
    let programs = [
        (elf(2, 183), "AArch64"),
        (elf(1, 3), "32-bit x86"),
        (elf(2, 8), "another CPU"),
        ([&[0xcf, 0xfa, 0xed, 0xfe][..], &[0; 99]].concat(), "macOS"),
    ];
    let mut expected = String::new();
    for (index, (bytes, target)) in programs.into_iter().enumerate() {
        let path = sandbox.path(&format!("bin/{index}"));
        fs::write(&path, bytes)
            .and_then(|()| fs::set_permissions(&path, PermissionsExt::from_mode(0o755)))
            .unwrap();
        let runs = "the guest runs Linux programs for riscv64 and x86-64";
        expected += &format!("bin/{index}: this program is built for {target}, and {runs}\n126\n");
    }
    let job = "for program in bin/*; do $program 2>&1 || echo $?; done";
    let finished = succeed(&sandbox, &mut script(&sandbox, "--in bin", job));
    assert_eq!((finished.stdout, finished.stderr.as_str()), (expected, ""));
}

#[test]
fn job_keeps_thousands_of_files_open() {
    let sandbox = Sandbox::new();
    let job = "for i in {1..3000}; do exec {last}>/dev/shm/$i; done; echo ready
        read line; echo $line >&$last; cat /dev/shm/3000";
    assert_eq!(through_a_loss(&sandbox, &mut script(&sandbox, PROTECTED, job)).stdout, "ready\ngo\n");
}

#[test]
fn program_that_was_built_against_the_sysroot_runs() {
    let sandbox = Sandbox::new();
    let project = "cmake_minimum_required(VERSION 3.20)\nproject(tool CXX)
        find_package(ZLIB REQUIRED)\nfind_package(OpenMP REQUIRED)
        add_executable(tool tool.cpp)\ntarget_link_libraries(tool ZLIB::ZLIB OpenMP::OpenMP_CXX)";
    fs::write(sandbox.path("CMakeLists.txt"), project).unwrap();
    fs::write(sandbox.path("tool.cpp"), SOURCE).unwrap();
    symlink(guest("sysroot"), sandbox.path("sysroot")).unwrap();
    on_host(
        &sandbox,
        "cmake -B cross --toolchain $PWD/sysroot/cross/toolchain.cmake; cmake --build cross
        sysroot/cross/c++ -static -fopenmp -o plain tool.cpp $(sysroot/cross/pkg-config --cflags --libs zlib)",
    );
    let flags = format!("{PROTECTED} --in cross/tool --in plain");
    let finished = through_a_loss(&sandbox, &mut script(&sandbox, &flags, "./tool; echo go | ./plain"));
    assert!(finished.stdout == SOURCE_OUTPUT.repeat(2) && !finished.stderr.contains(EMULATED), "{finished}");
}

#[test]
#[ignore = "its image takes minutes to build: run `make test-tools`"]
fn packages_are_set_up_and_programs_can_be_built_in_the_guest() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("tool.cpp"), SOURCE).unwrap();
    let job = r#"[ -z "$(dpkg --audit)" ]
        echo 'int main() {}' | cc -x c -o empty -; ./empty
        make -s tool CXXFLAGS=-fopenmp LDLIBS=-lz; ./tool
        python3 -c 'import numpy; print(numpy.linalg.solve([[2, 0], [0, 4]], [2, 8]))'
        echo 'class A { public static void main(String[] words) { System.out.println(6 * 7); } }' >A.java; java A.java
        printf '>read\nAACG\n' | seqtk seq -r -"#;
    let mut run = sandbox.spanvm("run");
    run.arg("--image")
        .arg(guest("tools"))
        .args("--nodes 4 --cpus 2 --memory 1G --in tool.cpp -- bash -ec".split(' '));
    let finished = through_a_loss(&sandbox, run.arg(job));
    assert_eq!(finished.stdout, format!("{SOURCE_OUTPUT}[1. 2.]\n42\n>read\nCGTT\n"));
    assert!(finished.stderr.contains(EMULATED), "{finished}");
}
