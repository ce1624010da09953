//! A disk gives the same files as it gives e2fsprogs, and a damaged one gives an error.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use proptest::prelude::*;
use spanvm_job::{Destination, Ext4, JobError, Results, salvage};
use tempfile::{TempDir, tempdir};

const LAYOUTS: [&str; 4] = [
    "-t ext4 -b 4096 -O ^has_journal",
    "-t ext4 -b 1024 -O metadata_csum_seed",
    "-t ext4 -b 1024 -I 128 -O ^64bit,^flex_bg",
    "-t ext3 -b 1024",
];

struct Disk(TempDir);

impl Disk {
    /// A disk whose free blocks are not zeros, with what `fill` puts in a folder.
    fn new(layout: &str, mebibytes: usize, fill: impl Fn(&Path)) -> Self {
        let disk = Self(tempdir().unwrap());
        fs::create_dir_all(disk.path("tree/out")).unwrap();
        fill(&disk.path("tree/out"));
        fs::write(disk.path("disk"), vec![b'?'; mebibytes << 20]).unwrap();
        disk.run(&format!("mke2fs -q -F -E nodiscard,lazy_itable_init=0 {layout} -d tree disk"));
        disk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn run(&self, script: &str) -> String {
        let script = format!("PATH=$PATH:/sbin; {script}");
        let output = Command::new("sh").args(["-ec", &script]).current_dir(&self.0).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8_lossy(&output.stdout).into()
    }

    fn debugfs(&self, commands: &str) -> String {
        fs::write(self.path("commands"), commands).unwrap();
        self.run("debugfs -w -f commands disk")
    }

    fn fetch(&self, origin: &str) -> Result<Vec<JobError>, JobError> {
        let results = Results::open(&Destination::new(origin.as_ref(), &self.path("got/out"), &[])?)?;
        salvage(&fs::File::open(self.path("disk")).unwrap(), origin.as_ref(), &results, false)
    }

    /// e2fsck replays the journal, if there is one.
    fn assert_reads_as_e2fsprogs_does(&self) {
        let unread = self.fetch("/out").unwrap();
        assert!(unread.is_empty(), "{unread:?}");
        self.run("e2fsck -y -E journal_only disk || :; mkdir wanted; debugfs -R 'rdump /out wanted' disk");
        self.run("diff -r --no-dereference wanted/out got/out");
    }
}

/// Every other kibibyte is a hole, if the blocks are that small.
fn write_comb(path: &Path, teeth: u64) {
    let file = File::create(path).unwrap();
    (0..teeth).for_each(|tooth| {
        file.write_all_at(&tooth.to_le_bytes().map(|byte| !byte), (2 * tooth + 1) << 10).unwrap()
    });
}

#[test]
fn holes_deep_trees_large_folders_and_links_are_read() {
    for layout in LAYOUTS {
        let disk = Disk::new(layout, 24, |out| {
            write_comb(&out.join("comb"), 1000);
            File::create(out.join("far")).unwrap().write_all_at(b"end", 70 << 20).unwrap();
            File::create(out.join("empty")).unwrap();
            fs::create_dir(out.join("many")).unwrap();
            (0..600).for_each(|name| symlink("../comb", out.join(format!("many/{name:0>250}"))).unwrap());
            for bytes in [59, 60, 200] {
                File::create(out.join("x".repeat(bytes))).unwrap();
                symlink("x".repeat(bytes), out.join(bytes.to_string())).unwrap();
            }
            symlink("/out/many/..", out.join("../door")).unwrap();
        });
        disk.run("e2fsck -fyD disk || :; debugfs -R 'htree /out/many' disk | grep -q 'Root node'");
        if layout.contains("ext4 -b 1024") {
            assert!(disk.debugfs("extents /out/comb").contains(" 2/ 2"), "the tree is three levels high");
        }
        disk.assert_reads_as_e2fsprogs_does();
        let ext4 = Ext4::open(&disk.path("disk")).unwrap();
        assert_eq!(ext4.find(b"/door/comb").unwrap().number, ext4.find(b"/out/comb").unwrap().number);
    }
}

#[test]
fn room_that_was_never_written_reads_as_zeros() {
    for layout in &LAYOUTS[..3] {
        let disk = Disk::new(layout, 24, |out| {
            write_comb(&out.join("comb"), 500);
            File::create(out.join("table")).unwrap().write_all_at(b"end", 2 << 20).unwrap();
        });
        let extents =
            disk.debugfs("fallocate /out/comb 0 1500\nfallocate /out/table 5 300\nextents /out/table");
        assert!(extents.contains("Uninit"), "{extents}");
        disk.assert_reads_as_e2fsprogs_does();
        assert!(
            fs::read(disk.path("got/out/table")).unwrap() == fs::read(disk.path("tree/out/table")).unwrap()
        );
    }
}

#[test]
fn committed_transactions_of_a_journal_count() {
    for (layout, flags) in
        [(LAYOUTS[1], "-c -v 3"), (LAYOUTS[1], "-c -v 2"), (LAYOUTS[2], "-c -v 3"), (LAYOUTS[3], "")]
    {
        let disk = Disk::new(layout, 8, |out| fs::write(out.join("file"), [b'o'; 4 << 10]).unwrap());
        let blocks = disk.run("debugfs -R 'blocks /out/file' disk");
        let [a, b, c, d] = Vec::from_iter(blocks.split_whitespace())[..] else { panic!("{blocks}") };
        // The first block begins as the journal's own do.
        fs::write(disk.path("new"), [&[0xc0, 0x3b, 0x39, 0x98][..], &[b'n'; 3 << 10]].concat()).unwrap();
        disk.debugfs(&format!("jo {flags}\njw -b {a},{b},{c} new\njw -r {b}\njw -b {d} -c new\njc"));
        disk.assert_reads_as_e2fsprogs_does();
        let file = fs::read(disk.path("got/out/file")).unwrap();
        assert_eq!([0, 1, 2, 3].map(|block| file[(block << 10) + 9]), *b"nono", "{layout} {flags}");
    }
}

#[test]
fn journal_is_read_around_its_end() {
    for start in [1019, 1020, 1022, 1023] {
        let layout = "-t ext4 -b 1024 -O ^metadata_csum";
        let disk = Disk::new(layout, 8, |out| fs::write(out.join("file"), [b'o'; 3 << 10]).unwrap());
        let blocks = |path| disk.run(&format!("debugfs -R 'blocks {path}' disk")).trim().replace(' ', ",");
        fs::write(disk.path("new"), [[b'a'; 1024], [b'b'; 1024], [b'c'; 1024]].concat()).unwrap();
        disk.debugfs(&format!("jo\njw -b {} new\njc", blocks("/out/file")));
        let log = Vec::from_iter(blocks("<8>").split(',').map(|block| block.parse::<usize>().unwrap() << 10));
        let before = fs::read(disk.path("disk")).unwrap();
        let mut after = before.clone();
        for (&from, &to) in log[1..].iter().zip(log[start..].iter().chain(&log[1..start])) {
            after[to..][..1024].copy_from_slice(&before[from..][..1024]);
        }
        after[log[0] + 0x1c..][..4].copy_from_slice(&(start as u32).to_be_bytes());
        fs::write(disk.path("disk"), after).unwrap();
        disk.assert_reads_as_e2fsprogs_does();
        assert!(log.len() == 1024 && fs::read(disk.path("got/out/file")).unwrap().ends_with(b"c"));
    }
}

#[test]
fn holes_take_neither_room_nor_time() {
    for layout in LAYOUTS {
        let disk = Disk::new(layout, 24, |out| {
            File::create(out.join("far")).unwrap().write_all_at(b"middle", 70 << 20).unwrap()
        });
        for bytes in [100 << 20, if layout.contains("ext3") { 15 << 30 } else { 1 << 41 }] {
            disk.debugfs(&format!("sif /out/far size {bytes}"));
            assert!(disk.fetch("/out").unwrap().is_empty());
            let (file, mut middle) = (File::open(disk.path("got/out/far")).unwrap(), [0; 6]);
            file.read_exact_at(&mut middle, 70 << 20).unwrap();
            let metadata = file.metadata().unwrap();
            assert_eq!((metadata.len(), &middle), (bytes, b"middle"));
            assert!(metadata.blocks() < 1000, "{layout}");
        }
    }
}

#[test]
fn groups_that_have_no_descriptors_yet_hide_nothing() {
    let disk = Disk::new(LAYOUTS[0], 8, |out| fs::write(out.join("file"), "synced").unwrap());
    disk.run("debugfs -w -R 'ssv blocks_count 100000' disk; truncate -s 400M disk");
    assert!(disk.fetch("/out").unwrap().is_empty());
    assert_eq!(fs::read(disk.path("got/out/file")).unwrap(), b"synced");
}

#[test]
fn damage_costs_only_what_it_touches_and_is_reported() {
    for damage in [
        "sif /out/bad/link size 0x1000000000",
        "sif /out/bad size 0x1000000000",
        "link /out /out/bad/loop",
        "zap_block -f /out/bad -o 40 -l 1 -p 65 0",
        "sif /out/bad/comb block[4] 9",
        "zap_block -o OFFSET -l 1 -p 7 BLOCK",
    ] {
        let disk = Disk::new(LAYOUTS[1], 8, |out| {
            fs::create_dir(out.join("bad")).unwrap();
            symlink("x".repeat(100), out.join("bad/link")).unwrap();
            write_comb(&out.join("bad/comb"), 10);
            fs::write(out.join("good"), "good").unwrap();
        });
        let place = disk.debugfs("imap /out/bad/comb");
        let (block, offset) =
            place.split_once("at block ").unwrap().1.trim().split_once(", offset ").unwrap();
        disk.debugfs(&damage.replace("BLOCK", block).replace("OFFSET", offset));
        assert_eq!(disk.fetch("/out").unwrap().len(), 1, "{damage}");
        assert_eq!(fs::read(disk.path("got/out/good")).unwrap(), b"good");
        if damage.contains("link size") {
            assert!(disk.fetch("/out/bad/link").is_err());
        }
    }
}

#[test]
fn junk_is_an_error_at_worst() {
    let disk = Disk::new("-t ext4 -b 1024 -N 16 -O ^metadata_csum,^resize_inode", 2, |out| {
        write_comb(&out.join("comb"), 10);
        symlink("x".repeat(100), out.join("link")).unwrap();
    });
    disk.debugfs("jo\njw -b 2000 commands\njw -r 2000\njc");
    let sound = fs::read(disk.path("disk")).unwrap();
    let is_used = |at: &usize| sound[at - 8..at + 8].iter().any(|byte| ![0, b'?'].contains(byte));
    let used = Vec::from_iter((8..sound.len() - 8).filter(is_used));
    let file = File::options().write(true).open(disk.path("disk")).unwrap();
    proptest!(ProptestConfig::with_cases(2000), |(edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..20))| {
        edits.iter().for_each(|(at, byte)| file.write_all_at(&[*byte], *at.get(&used) as u64).unwrap());
        if let Ok(ext4) = Ext4::open(&disk.path("disk")) && let Ok(out) = ext4.find(b"/out") {
            for inode in ext4.list(&out).flatten().flat_map(|(_, inode)| inode) {
                let _ = (ext4.link_target(&inode), ext4.read(&inode, inode.bytes.saturating_sub(30_000), 30_000));
                let _ = ext4.next_data(&inode, inode.bytes / 2);
            }
        }
        edits.iter().map(|(at, _)| *at.get(&used)).for_each(|at| file.write_all_at(&sound[at..=at], at as u64).unwrap());
    });
}

#[test]
fn link_to_a_folder_gives_way_to_a_copy_and_one_with_no_end_is_left_out() {
    let disk = Disk::new(LAYOUTS[0], 8, |out| {
        fs::create_dir_all(out.join("../work/k31")).unwrap();
        fs::write(out.join("../work/a"), "whole").unwrap();
        symlink("../a", out.join("../work/k31/up")).unwrap();
        for (name, target) in
            [("one", "/work/k31"), ("two", "../work/k31"), ("dangles", "absent"), ("all", "/")]
        {
            symlink(target, out.join(name)).unwrap();
        }
    });
    assert_eq!(disk.fetch("/out").unwrap().len(), 0);
    for name in ["got/out/one/up", "got/out/two/up"] {
        assert_eq!(fs::read(disk.path(name)).unwrap(), b"whole");
    }
    for name in ["got/out/dangles", "got/out/all"] {
        assert!(disk.path(name).symlink_metadata().is_err(), "{name}");
    }
}

#[test]
fn file_replaces_none_of_which_it_is_a_short_or_holed_copy() {
    let kept = [("empty", ""), ("short", "AC"), ("holed", "A\0\0T"), ("same", "ACGT"), ("other", "AG")];
    let disk =
        Disk::new(LAYOUTS[1], 8, |out| kept.iter().for_each(|it| fs::write(out.join(it.0), it.1).unwrap()));
    disk.run("mkdir -p got/out; cd got/out; printf ACGT | tee empty short holed same other");
    assert_eq!(disk.fetch("/out").unwrap().len(), 3);
    assert_eq!(disk.run("cd got/out; cat empty short holed same other"), "ACGTACGTACGTACGTAG");
}

#[test]
fn mount_point_is_reported_however_it_is_reached() {
    let disk = Disk::new(LAYOUTS[1], 8, |out| {
        fs::write(out.join("file"), "").and_then(|()| fs::create_dir(out.join("../folder"))).unwrap();
        symlink("/folder", out.join("link")).unwrap();
    });
    disk.debugfs("sif /out/file mode 0101000\nsif /folder mode 041000");
    assert_eq!(disk.fetch("/out").unwrap().len(), 2);
    assert!(disk.fetch("/out/file").is_err() && disk.fetch("/out/link").is_err());
    assert_eq!(disk.run("ls -A got/out"), "");
}
