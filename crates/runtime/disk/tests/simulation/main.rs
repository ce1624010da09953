//! The production state machine under seeded crashes, zombies, view changes, failing drives and losses of power.
//!
//! The guest checks every read as it goes. `DISK_SEEDS=FIRST..END` runs other seeds.

mod cluster;
mod drive;
mod guest;

use std::panic::{AssertUnwindSafe, catch_unwind};

use cluster::Cluster;
use drive::Fault;
use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_units::{DiskNews, Replica};

const FAULTS: [Fault; 4] = [Fault::Full, Fault::Full, Fault::Unreadable, Fault::LosesWrites];
/// These once left the only sealed copy failing between the seals of two fills, which has a test of its own below.
const RARE_SEEDS: [u64; 3] = [4104, 5593, 10_774];
const STEPS_TO_SETTLE: u32 = 200_000;

/// Runs a guest through trouble on each seed, and hands over the cluster at a random moment.
fn for_each_seed(faults: &[Fault], check: impl Fn(&mut Cluster)) {
    // The even seeds have two replicas, and the odd ones three.
    let seeds = std::env::var("DISK_SEEDS").unwrap_or("0..800".into());
    let (first, end) = seeds.split_once("..").expect("DISK_SEEDS is FIRST..END");
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain(RARE_SEEDS) {
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let mut cluster = Cluster::boot(seed);
            let calm_steps = *[100, 400, 1500].choose(&mut cluster.rng).unwrap();
            for _ in 0..cluster.rng.random_range(0..12_000) {
                cluster.step();
                if cluster.rng.random_ratio(1, 8) {
                    cluster.guest.issue(&mut cluster.rng);
                }
                if cluster.rng.random_ratio(1, calm_steps) {
                    make_trouble(&mut cluster, faults);
                }
            }
            check(&mut cluster);
        }));
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

fn make_trouble(cluster: &mut Cluster, faults: &[Fault]) {
    let node = cluster.any_member();
    match cluster.rng.random_range(0..if faults.is_empty() { 4 } else { 12 }) {
        0 | 1 => cluster.lose(node, false),
        2 => cluster.lose(node, true),
        3 => cluster.rearrange(),
        4 | 5 => cluster.heed_health(),
        6 | 7 => {
            let fault = *faults.choose(&mut cluster.rng).unwrap();
            cluster.set_fault(node, fault);
        }
        _ => cluster.set_fault(node, Fault::None),
    }
}

/// Ends the faults, after which every request must end and every replica become whole and right.
fn settle(cluster: &mut Cluster) {
    cluster.drives.iter().for_each(|drive| drive.borrow_mut().fault = Fault::None);
    for _ in 0..STEPS_TO_SETTLE {
        if cluster.committed.pending.is_empty() && (cluster.is_whole() || cluster.source_has_lost_writes()) {
            let replicas = cluster.intact_replicas();
            return replicas.iter().for_each(|content| cluster.committed.assert_holds_every_write(content));
        }
        cluster.step();
        cluster.heed_health();
    }
    panic!("the disks are stuck");
}

fn lose_all_power(cluster: &mut Cluster) {
    cluster.drives.iter().for_each(|drive| drive.borrow_mut().lose_power(&mut cluster.rng));
}

#[test]
fn replicas_converge_after_crashes_zombies_and_view_changes() {
    for_each_seed(&[], |cluster| {
        settle(cluster);
        assert_eq!(cluster.guest.errors, 0);
        assert!(cluster.intact_replicas().len() >= 2);
    });
}

#[test]
fn failing_drives_lose_no_write_and_give_no_wrong_read() {
    for_each_seed(&FAULTS, settle);
}

#[test]
fn drives_that_fill_up_and_are_emptied_leave_every_replica_right() {
    for_each_seed(&[Fault::Full], settle);
}

#[test]
fn every_seeded_replica_has_every_confirmed_write_at_any_moment() {
    for_each_seed(&FAULTS, |cluster| {
        cluster
            .intact_replicas()
            .iter()
            .for_each(|content| cluster.committed.assert_holds_every_write(content));
    });
}

#[test]
fn recovery_finds_every_write_after_all_nodes_lose_power() {
    for faults in [&[][..], &FAULTS] {
        for_each_seed(faults, |cluster| {
            lose_all_power(cluster);
            cluster.committed.assert_holds_every_write(&cluster.recover().expect("a copy is good"));
        });
    }
}

#[test]
fn recovery_without_any_one_folder_is_right_or_refuses() {
    for_each_seed(&[], |cluster| {
        lose_all_power(cluster);
        for _ in 0..cluster.drives.len() {
            let missing = cluster.drives.remove(0);
            cluster.recover().inspect(|content| cluster.committed.assert_holds_every_write(content));
            cluster.drives.push(missing);
        }
    });
}

#[test]
fn recovery_finds_every_write_of_every_group() {
    for_each_seed(&[], |cluster| {
        cluster.largest_group = 5;
        for _ in 0..10 {
            work(cluster, 300);
            make_trouble(cluster, &FAULTS);
        }
        lose_all_power(cluster);
        cluster.committed.assert_holds_every_write(&cluster.recover().expect("a copy is good"));
    });
}

/// Lets the guest work for a while, with nothing going wrong.
fn work(cluster: &mut Cluster, steps: u32) {
    for _ in 0..steps {
        cluster.step();
        if cluster.rng.random_ratio(1, 8) {
            cluster.guest.issue(&mut cluster.rng);
        }
    }
}

/// Says whether the condition came about. A fill that is slow to answer may be given up first.
fn work_until(cluster: &mut Cluster, condition: impl Fn(&Cluster) -> bool) -> bool {
    (0..10_000).any(|_| {
        work(cluster, 1);
        condition(cluster)
    })
}

#[test]
fn recovery_is_right_when_any_one_folder_has_been_restored_from_a_backup() {
    for_each_seed(&[], |cluster| {
        settle(cluster);
        let backups = Vec::from_iter(cluster.drives.iter().map(|drive| drive.borrow().clone()));
        work(cluster, 2000);
        lose_all_power(cluster);
        for (drive, backup) in cluster.drives.iter().zip(backups) {
            let current = drive.replace(backup);
            cluster.committed.assert_holds_every_write(&cluster.recover().expect("a copy is good"));
            drive.replace(current);
        }
    });
}

#[test]
fn damage_is_mended_while_the_guest_writes_over_it() {
    for seed in 0..200 {
        let mut cluster = Cluster::boot(seed);
        for _ in 0..100 {
            work(&mut cluster, 50);
            cluster.damage_a_sector();
        }
        let is_mended = (0..STEPS_TO_SETTLE).any(|_| {
            cluster.step();
            cluster.damaged_sectors().is_empty()
        });
        settle(&mut cluster);
        assert!(is_mended && cluster.guest.errors == 0 && cluster.view.id.0 == 1, "seed {seed}");
    }
}

#[test]
fn recovery_without_any_one_folder_is_right_while_full_drives_are_given_up() {
    for_each_seed(&[Fault::Full], |cluster| {
        let has_two = cluster.log.replicas.iter().filter(|replica| replica.seeded).count() >= 2;
        lose_all_power(cluster);
        for _ in 0..cluster.drives.len() {
            let missing = cluster.drives.remove(0);
            let content = cluster.recover();
            assert!(content.is_some() || !has_two, "no copy is left");
            content.inspect(|content| cluster.committed.assert_holds_every_write(content));
            cluster.drives.push(missing);
        }
    });
}

#[test]
fn only_sealed_copy_may_fail_when_one_of_two_fills_has_been_sealed() {
    let mut reached = 0;
    for seed in (1..400).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 1000);
        for first in cluster.view.replicas.clone().iter().skip(1) {
            cluster.lose(first.node, false);
        }
        let sealed = |cluster: &Cluster| {
            let is_sealed = |it: &&Replica| cluster.drive_of(it.node).borrow().has_sealed_copy_of(it.node);
            cluster.log.replicas.iter().filter(is_sealed).count()
        };
        work_until(&mut cluster, |cluster| sealed(cluster) > 1);
        reached += u32::from(sealed(&cluster) == 2 && cluster.log.replicas.len() == 3);
        let fault = *FAULTS.choose(&mut cluster.rng).unwrap();
        cluster.set_fault(cluster.view.primary, fault);
        work(&mut cluster, 1000);
        settle(&mut cluster);
    }
    assert!(reached >= 100, "only {reached} seeds reached that state");
}

/// Cuts the power, and recovers from each seeded replica's drive: alone, and beside each other drive.
fn assert_each_seeded_replica_is_enough(cluster: &mut Cluster) {
    lose_all_power(cluster);
    let all = cluster.drives.clone();
    for replica in cluster.log.replicas.iter().filter(|replica| replica.seeded) {
        for other in &all {
            cluster.drives = vec![other.clone(), cluster.drive_of(replica.node)];
            cluster.committed.assert_holds_every_write(&cluster.recover().expect("its copy is good"));
        }
    }
}

#[test]
fn any_seeded_replica_is_enough_for_recovery() {
    for_each_seed(&[Fault::Full], assert_each_seeded_replica_is_enough);
}

#[test]
fn copy_that_is_given_up_about_the_time_of_its_seal_never_passes_for_current() {
    let mut reached = 0;
    for seed in (1..800).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 1000);
        cluster.lose(cluster.view.replicas[0].node, false);
        let new = cluster.view.replicas.iter().find(|replica| !replica.seeded).unwrap().node;
        let is_sealed = |cluster: &Cluster| cluster.drive_of(new).borrow().has_sealed_copy_of(new);
        reached += u32::from(work_until(&mut cluster, is_sealed));
        cluster.hung = Some(new);
        cluster.note(new, DiskNews::Failed);
        let steps = cluster.rng.random_range(0..3000);
        work(&mut cluster, steps);
        assert_each_seeded_replica_is_enough(&mut cluster);
    }
    assert!(reached >= 200, "only {reached} seeds reached that state");
}

#[test]
fn slow_new_replica_is_not_given_up_on_the_word_of_a_full_one() {
    for seed in (0..100).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 1000);
        let full = cluster.view.replicas.iter().find(|it| it.node != cluster.view.primary).unwrap().node;
        cluster.set_fault(full, Fault::Full);
        cluster.note(full, DiskNews::Failed);
        cluster.heed_health();
        let slow = cluster.view.replicas.iter().find(|replica| !replica.seeded).unwrap().node;
        (cluster.hung, cluster.tells_of_hang) = (Some(slow), false);
        work(&mut cluster, 20_000);
        assert!(cluster.log.bad_disks == [full] && cluster.guest.errors == 0, "seed {seed}");
        cluster.hung = None;
        settle(&mut cluster);
    }
}

#[test]
fn replica_that_hung_before_a_loss_is_given_up_without_its_own_word() {
    for seed in (1..200).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 1000);
        let victim = cluster.any_member();
        cluster.lose(victim, false);
        let second = cluster.view.replicas.iter().find(|it| it.seeded && it.node != cluster.view.primary);
        (cluster.hung, cluster.tells_of_hang) = (second.map(|replica| replica.node), false);
        let first = cluster.guest.next_id;
        work(&mut cluster, 10_000);
        assert!(cluster.guest.next_id > first + 50, "seed {seed}: the guest waits");
        lose_all_power(&mut cluster);
        cluster.committed.assert_holds_every_write(&cluster.recover().expect("a copy is good"));
    }
}

#[test]
fn new_replica_whose_disk_hangs_does_not_hold_the_guest_up_for_ever() {
    let hang_new_replica = |cluster: &mut Cluster| {
        settle(cluster);
        cluster.rearrange();
        let filling = cluster.view.replicas.iter().find(|replica| !replica.seeded);
        (cluster.hung, cluster.tells_of_hang) = (filling.map(|replica| replica.node), false);
        let first = cluster.guest.next_id;
        // A step is one node's, and zombies take their share, so the primary's clock slows as they grow in number.
        work(cluster, 1500 * cluster.running_nodes());
        assert!(cluster.guest.next_id > first + 50, "the guest waits");
        cluster.hung = None;
        settle(cluster);
    };
    (0..200).for_each(|seed| hang_new_replica(&mut Cluster::boot(seed)));
    for_each_seed(&[], hang_new_replica);
}

#[test]
fn changes_pass_a_slow_fill_within_a_bound_and_its_copy_has_them_once_it_is_sealed() {
    for seed in (1..8).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 1000);
        cluster.lose(cluster.view.replicas[0].node, false);
        let new = cluster.view.replicas.iter().find(|replica| !replica.seeded).unwrap().node;
        let has_begun = |cluster: &Cluster| {
            cluster.drive_of(new).borrow().copies.iter().any(|copy| copy.seal.node == new)
        };
        assert!(work_until(&mut cluster, has_begun), "seed {seed}");
        (cluster.hung, cluster.tells_of_hang) = (Some(new), false);
        let first = cluster.guest.next_id;
        let has_stopped = (0..100).any(|_| {
            let before = cluster.guest.next_id;
            work(&mut cluster, 10_000);
            cluster.guest.next_id == before
        });
        let passed = cluster.guest.next_id - first;
        assert!(has_stopped && passed > 5000 && cluster.log.bad_disks.is_empty(), "seed {seed}: {passed}");
        cluster.hung = None;
        settle(&mut cluster);
        assert_each_seeded_replica_is_enough(&mut cluster);
    }
}

#[test]
fn lagging_copy_has_every_confirmed_write_from_the_moment_of_its_seal() {
    let mut reached = 0;
    for seed in (1..400).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 1000);
        cluster.lose(cluster.view.replicas[0].node, false);
        let new = cluster.view.replicas.iter().find(|replica| !replica.seeded).unwrap().node;
        let (drive, mut stall_steps) = (cluster.drive_of(new), 0u32);
        cluster.tells_of_hang = false;
        // It stalls again and again, so that changes pass it on both sides of the seal.
        let is_sealed = (0..50_000).any(|_| {
            let has_begun = drive.borrow().copies.iter().any(|copy| copy.seal.node == new);
            stall_steps = stall_steps.saturating_sub(1);
            if has_begun && stall_steps == 0 && cluster.rng.random_ratio(1, 200) {
                stall_steps = 500;
            }
            cluster.hung = (stall_steps > 0).then_some(new);
            work(&mut cluster, 1);
            drive.borrow().has_sealed_copy_of(new)
        });
        if is_sealed && cluster.log.replicas.iter().any(|replica| replica.node == new) {
            reached += 1;
            lose_all_power(&mut cluster);
            cluster.drives = vec![drive];
            cluster.committed.assert_holds_every_write(&cluster.recover().expect("its copy is good"));
        }
    }
    assert!(reached >= 100, "only {reached} seeds reached that state");
}

/// The primary is lost, and its successor's drive fails at some moment of a long repair. Returns once that copy is given up.
fn fail_primary_in_a_repair(seed: u64) -> Option<Cluster> {
    let mut cluster = Cluster::boot(seed);
    work(&mut cluster, 1000);
    cluster.lose(cluster.view.primary, false);
    cluster.is_repairing = true;
    cluster.largest_group = cluster.rng.random_range(1..5);
    let steps = cluster.rng.random_range(0..4000);
    work(&mut cluster, steps);
    let fault = *FAULTS.choose(&mut cluster.rng).unwrap();
    cluster.set_fault(cluster.view.primary, fault);
    let is_given_up =
        |cluster: &Cluster| cluster.log.replicas.iter().all(|it| it.node != cluster.view.primary);
    work_until(&mut cluster, is_given_up).then_some(cluster)
}

#[test]
fn guest_reads_and_writes_while_the_primary_has_no_copy() {
    let mut reached = 0;
    for mut cluster in (1..400).step_by(2).filter_map(fail_primary_in_a_repair) {
        reached += 1;
        let (view, errors) = (cluster.view.id, cluster.guest.errors);
        let last = cluster.guest.next_id + 30;
        let has_gone_on =
            |cluster: &Cluster| cluster.guest.pending.keys().next().is_some_and(|&id| id > last);
        assert!(work_until(&mut cluster, has_gone_on), "the guest waits");
        assert_eq!((cluster.view.id, cluster.guest.errors), (view, errors));
        cluster.is_repairing = false;
        settle(&mut cluster);
    }
    assert!(reached >= 100, "only {reached} seeds reached that state");
}

#[test]
fn copy_that_the_primary_has_given_up_never_passes_for_current() {
    for mut cluster in (1..800).step_by(2).filter_map(fail_primary_in_a_repair) {
        let steps = cluster.rng.random_range(0..1500);
        work(&mut cluster, steps);
        assert_each_seeded_replica_is_enough(&mut cluster);
        // Another replica's record must expose it, even without that replica's stamp.
        for replica in cluster.log.replicas.clone() {
            cluster.drive_of(replica.node).borrow_mut().copies.clear();
            cluster.drives = [cluster.view.primary, replica.node].map(|node| cluster.drive_of(node)).into();
            cluster.recover().inspect(|content| cluster.committed.assert_holds_every_write(content));
        }
    }
}

#[test]
fn no_read_is_wrong_or_left_waiting_if_the_primary_loses_its_copy_while_it_mends_or_fills() {
    for seed in (1..800).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        work(&mut cluster, 300);
        cluster.rearrange();
        let fills_a_fourth = !cluster.is_whole();
        cluster.is_repairing = true;
        for _ in 0..cluster.rng.random_range(1..12) {
            work(&mut cluster, 50);
            if !fills_a_fourth {
                cluster.damage_a_sector();
            }
        }
        cluster.note(cluster.view.primary, DiskNews::Failed);
        let last = cluster.guest.next_id + 30;
        let has_gone_on =
            |cluster: &Cluster| cluster.guest.pending.keys().next().is_some_and(|&id| id > last);
        assert!(work_until(&mut cluster, has_gone_on) && cluster.guest.errors == 0, "seed {seed}");
    }
}

/// The repair outlasts the primary's patience with a fill. If a replica fills up too, writes must wait for the devices to move.
#[test]
fn fill_that_has_lost_its_source_costs_no_good_disk_and_no_write() {
    let mut reached = 0;
    for seed in (1..80).step_by(2) {
        let mut cluster = Cluster::boot(seed);
        cluster.rearrange();
        let Some(fourth) = cluster.log.replicas.iter().find(|it| !it.seeded).map(|it| it.node) else {
            continue;
        };
        let primary = cluster.view.primary;
        let other = cluster.log.replicas.iter().find(|it| it.node != primary).unwrap().node;
        cluster.is_repairing = true;
        cluster.note(primary, DiskNews::Failed);
        if !work_until(&mut cluster, |cluster| cluster.committed.next_id > 20) || cluster.is_whole() {
            continue;
        }
        reached += 1;
        if seed % 4 == 1 {
            cluster.set_fault(other, Fault::Full);
        }
        work(&mut cluster, 30_000);
        assert!(!cluster.log.bad_disks.contains(&fourth) && cluster.guest.errors == 0, "seed {seed}");
        cluster.is_repairing = false;
        settle(&mut cluster);
    }
    assert!(reached >= 10, "only {reached} seeds reached that state");
}

#[test]
fn no_write_is_lost_and_no_read_is_wrong_through_trouble_in_repairs() {
    for_each_seed(&[], |cluster| {
        for _ in 0..20 {
            cluster.is_repairing = cluster.rng.random_ratio(4, 5);
            if cluster.rng.random_ratio(1, 4) {
                cluster.set_fault(cluster.view.primary, Fault::Full);
            }
            work(cluster, 600);
            make_trouble(cluster, &FAULTS);
            let replicas = cluster.intact_replicas();
            replicas.iter().for_each(|content| cluster.committed.assert_holds_every_write(content));
        }
        cluster.is_repairing = false;
        if cluster.rng.random() {
            settle(cluster);
        }
        lose_all_power(cluster);
        cluster.committed.assert_holds_every_write(&cluster.recover().expect("a copy is good"));
    });
}

#[test]
fn lack_of_room_on_any_drives_for_any_time_gives_no_error_and_loses_no_write() {
    for_each_seed(&[Fault::NoRoom], |cluster| {
        let spared = cluster.rng.random_range(0..2);
        for node in cluster.view.members.clone().into_iter().skip(spared) {
            cluster.set_fault(node, Fault::NoRoom);
        }
        for _ in 0..cluster.rng.random_range(0..20) {
            work(cluster, 1000);
            cluster.heed_health();
        }
        if cluster.rng.random() {
            settle(cluster);
        }
        assert_eq!(cluster.guest.errors, 0);
        lose_all_power(cluster);
        cluster.committed.assert_holds_every_write(&cluster.recover().expect("a copy is good"));
    });
}
