//! Bringing a guest back, from its logs or from the shares of a suspension. Every member comes back under a new name.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use spanvm_engine::{Engine, Replaying, Share};
use spanvm_membership::{Member, View, view_after_suspension};
use spanvm_memory::Pool;
use spanvm_protection::redo::{Origin, Point, Recovery};
use spanvm_units::NodeId;

use super::Step;
use super::folder::Folder;
use crate::faults::Fault;
use crate::scenario::member;
use crate::world::{Event, World};
use crate::{Violation, ensure};

/// What a member comes back from.
enum Source {
    Log(Origin),
    Share(Vec<Vec<u8>>),
}

struct Plan {
    point: Point,
    held: View,
    sources: BTreeMap<NodeId, Source>,
    lost: Option<NodeId>,
}

impl World {
    pub(super) fn resume_guest(&mut self) -> Result<(), Violation> {
        let Plan { point, mut held, sources, lost } = if self.scenario.setup.faults.keeps_logs() {
            self.plan_from_logs()?
        } else {
            self.plan_from_shares()
        };
        self.note(format!("the guest resumes from {point:?}, without {lost:?}"));
        self.coverage.resumes += 1;
        self.coverage.resumes_without_a_folder += u64::from(lost.is_some());
        self.coverage.resumes_in_repair += u64::from(!held.inheritances.is_empty());
        self.coverage.resumes_without_own_copy +=
            u64::from(lost.is_none() && !held.replica(held.devices).is_some_and(|it| it.seeded));
        // The judges know of views that no folder does.
        held.id = held.id.max(self.view.id.next());
        self.ledger.go_back(held.id, point);
        (self.power.is_cut, self.power.is_suspending, self.power.redundant_from) = (false, false, None);

        self.power.has_lapsed = false;

        let mut recruits = Vec::new();
        for (writer, source) in sources {
            let old = *held.member(writer).expect("a member wrote it");
            let new = member(self.nemesis.new_id(), old.address.port(), old.budget_pages);
            let new = Member { spill_pages: old.spill_pages, ..new };
            held.replace(writer, new);
            recruits.push((new, source));
        }
        if self.scenario.setup.faults.keeps_logs() && self.rng.random_ratio(1, 4) {
            // The power fails again while the others replay, or just after all have.
            recruits.truncate(self.rng.random_range(1..=recruits.len()));
            self.coverage.cuts_in_replay += 1;
            let delay = self.scenario.latency.mul_f64(self.rng.random_range(0.0..60.0));
            self.power.is_cut = true;
            for (me, _) in &recruits {
                self.plan_power_step(delay, Step::Off(me.id));
            }
            self.plan_power_step(delay, Step::Resume);
        }

        let held = Arc::new(held);
        for (me, source) in recruits {
            let origin = if let Source::Log(origin) = &source { Some(origin.clone()) } else { None };
            let share = self.load(me, &held, source)?;
            self.start_node(me, origin.as_ref(), |host, _| {
                Engine::resume(me.id, host, share, held.clone(), lost)
            });
        }
        // The other servers come back too, with their stale folders.
        let absent = self.view.members.iter().chain(&held.members).filter(|it| !self.is_serving(it));
        for member in Vec::from_iter(absent.copied()) {
            let delay = self.outage();
            self.plan(self.now + delay, Event::Fault(Fault::Restart(member)));
        }
        Ok(())
    }

    /// Half of the time a folder is left out, unless that is refused.
    fn plan_from_logs(&mut self) -> Result<Plan, Violation> {
        self.probe()?;
        let mut surveys = Vec::from_iter(self.power.folders.values().map(Folder::survey));
        let at = self.rng.random_range(0..2 * surveys.len());
        let hidden = surveys.get_mut(at).map(std::mem::take);
        let mut recovery = self.choose(&surveys, hidden.is_some())?;
        if let Some(hidden) = hidden.filter(|_| recovery.is_none()) {
            surveys[at] = hidden;
            recovery = self.choose(&surveys, false)?;
        }
        let refusal = || Recovery::choose(&surveys, self.power.mark).map(|it| it.point);
        let recovery =
            recovery.ok_or_else(|| Violation(format!("the guest cannot resume: {:?}", refusal())))?;
        if let Some(held) = self.power.suspended_in.take() {
            let epoch = held.resume.as_ref().expect("a held view starts from a commit").epoch;
            ensure!(recovery.point.epoch == epoch, "a suspension at epoch {epoch} has lost work");
        }
        let sources = recovery.origins.into_iter().map(|(_, it)| (it.node, Source::Log(it))).collect();
        Ok(Plan { point: recovery.point, held: recovery.held, sources, lost: recovery.lost })
    }

    fn plan_from_shares(&mut self) -> Plan {
        let held = self.power.suspended_in.take().expect("the guest is suspended");
        let can_spare = |node: &NodeId| view_after_suspension(held.clone(), Some(*node)).is_some();
        let lost = held.members.iter().map(|it| it.id).filter(can_spare).choose(&mut self.rng);
        let lost = lost.filter(|_| self.rng.random());
        let shares = std::mem::take(&mut self.power.shares).into_iter();
        let sources = shares.filter(|&((view, node), _)| view == held.id && Some(node) != lost);
        Plan {
            point: Point { view: held.id, epoch: held.resume.as_ref().expect("it is held").epoch },
            sources: sources.map(|((_, node), records)| (node, Source::Share(records))).collect(),
            held: View::clone(&held),
            lost,
        }
    }

    fn load(&self, me: Member, held: &View, source: Source) -> Result<Share, Violation> {
        let pool =
            Pool::new(self.scenario.setup.frames.of(me.id), None).expect("the host has a few megabytes");
        let fail = |why: &dyn std::error::Error| Violation(format!("node {} cannot load: {why}", me.id));
        match source {
            Source::Share(records) => {
                let mut share = Share::new(me.id, pool, held);
                records.iter().try_for_each(|record| share.load(record)).map_err(|why| fail(&why))?;
                Ok(share)
            }
            Source::Log(origin) => {
                let (folder, mut replay) =
                    (&self.power.folders[&me.address.port()], Replaying::new(me.id, pool, held, origin));
                while let Some(link) = replay.next_segment() {
                    replay.handle_segment(folder.read(link.segment)).map_err(|why| fail(&why))?;
                }
                replay.finish(held).map_err(|why| fail(&why))
            }
        }
    }
}
