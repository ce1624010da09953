//! What a large assembly asks of the guest's kernel and disk, and what its user watches.

use std::fs;

use spanvm_acceptance::{Sandbox, Signal, guest};

use crate::liveness::serve_metrics;
use crate::watch::get;
use crate::{LIMIT, blank_disk, noise, on_host, script, start, strike_devices, succeed, wait_until};

#[test]
fn kernel_has_huge_pages_io_counts_and_room_for_mappings() {
    let sandbox = Sandbox::new();
    let job = "echo 2 >/proc/sys/vm/nr_hugepages; mount -t hugetlbfs none /mnt; busybox fallocate -l 2097152 /mnt/table
        awk '/HugePages_Free/ { print $2 }' /proc/meminfo; grep -c ^write_bytes /proc/self/io
        echo $(($(</proc/sys/vm/max_map_count) >> 30))";
    assert_eq!(succeed(&sandbox, &mut script(&sandbox, "--memory 256M", job)).stdout, "1\n1\n1\n");
}

#[test]
fn deleted_file_frees_its_room_on_the_node_and_its_neighbour_stays_whole() {
    let sandbox = Sandbox::new();
    let job = "for name in first kept last; do seq 2000000 >$name; done; sync; echo ready
        read line; rm first last; sync
        read line; echo 3 >/proc/sys/vm/drop_caches; seq 2000000 | cmp - kept";
    let mut run = start(&sandbox, "--memory 256M", job);
    let used_mib = || on_host(&sandbox, "du -sm state/node0/disks | cut -f1").trim().parse::<u64>().unwrap();
    let full_mib = used_mib();
    run.send(b"\n");
    wait_until("the room is freed", || (used_mib() + 20 < full_mib).then_some(()));
    run.send(b"\n");
    assert_eq!(run.finish(LIMIT).code, Some(0));
}

#[test]
fn top_and_the_metrics_show_what_the_guest_has_left() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let job =
        "mke2fs /dev/vdb >&2; mount /dev/vdb /mnt; head -c 8M /dev/zero >/mnt/half; echo ready; read line";
    let mut run = start(&sandbox, "--memory 256M --disk data.img", job);
    let shown = |look: &dyn Fn() -> String, wanted: &str| {
        wait_until("the guest answers", || Some(look()).filter(|text| text.contains(wanted)))
    };
    let (_server, address) = serve_metrics(&sandbox, &mut sandbox.spanvm("metrics"));
    let page = shown(&|| get(&address, "/metrics"), "spanvm_guest_free_bytes{");
    for (name, mib) in [("memory", 128.0..256.0), ("root", 15000.0..16384.0), ("data", 4.0..8.0)] {
        let series = format!("spanvm_guest_free_bytes{{of=\"{name}\"}} ");
        let bytes = page.lines().find_map(|line| line.strip_prefix(&series)?.parse::<f64>().ok());
        assert!(bytes.is_some_and(|bytes| mib.contains(&(bytes / 1048576.0))), "{name}: {page}");
    }
    let screen = shown(&|| succeed(&sandbox, &mut sandbox.spanvm("top")).stdout, "free: memory");
    assert!(screen.contains("root disk") && screen.contains("data disk"), "{screen}");
    run.send(b"\n");
    assert_eq!(run.finish(LIMIT).code, Some(0));
}

/// Both go past the guest's page cache, but for the start of the result and the ends, which fill no megabyte.
#[test]
fn large_input_with_zeros_comes_through_a_loss_and_returns_from_the_disk() {
    let sandbox = Sandbox::new();
    let mut data = noise((64 << 20) + 12_345);
    data[(40 << 20) + 7..43 << 20].fill(0);
    fs::write(sandbox.path("data"), &data).unwrap();
    let job = "read line; mv data out/; sync; echo 3 >/proc/sys/vm/drop_caches";
    let mut run = sandbox.start(&mut script(&sandbox, "--nodes 4 --memory 512M --in data --out result", job));
    let has_started = || fs::read_to_string(sandbox.path("state/streams/started")).is_ok();
    let used_mib = || on_host(&sandbox, "du -smc state/node*/disks 2>/dev/null | tail -1 | cut -f1");
    let image_mib: u64 =
        on_host(&sandbox, &format!("du -Lm {} | cut -f1", guest("linux/rootfs.ext4").display()))
            .trim()
            .parse()
            .unwrap();
    let is_under_way = || used_mib().trim().parse().is_ok_and(|mib: u64| mib > 3 * (image_mib + 16));
    wait_until("the input is on its way", || (is_under_way() || has_started()).then_some(()));
    strike_devices(&sandbox, Signal::KILL);
    run.send(b"\n");
    let finished = run.finish(LIMIT);
    assert_eq!(finished.code, Some(0), "{finished}");
    assert!(fs::read(sandbox.path("result/data")).unwrap() == data);
}
