//! Entering the view that the planner has made, unless it is unsound or lowers the guest's protection.
//!
//! Every member applies the same entry, so a failed assertion here would end them all. A bad plan is void instead.

use spanvm_units::{Member, View};

use super::{Change, Ledger};
use crate::event::Departure;
use crate::fit::Size;
use crate::margin::margin_of;
use crate::planner::Planner;

impl Ledger {
    pub(super) fn enter_planned_view(&mut self, changes: &mut Vec<Change>) {
        let mut planner = self.planner.clone();
        let view = planner.plan(self.successor(), &self.admission.admitted());
        let outcome = self.follow_plan(planner, view, changes);
        debug_assert_eq!(outcome, Ok(()), "a plan is void");
    }

    /// Enters a view in either case, since the guest has stopped for one.
    fn follow_plan(
        &mut self,
        planner: Planner,
        view: Option<View>,
        changes: &mut Vec<Change>,
    ) -> Result<(), String> {
        let (joiners, leaving) = (self.admission.admitted(), self.planner.leaving);
        let before = survives(&self.view, self.spare_parities(&[]).unwrap_or(0));
        let least = if leaving.is_some() { before.min(1) } else { before };
        let view = self.check_plan(view, least).inspect_err(|flaw| self.void_plan(flaw, changes))?;
        let after = survives(&view, margin_of(&view));
        let has_grown = view.shape.ram_pages > self.view.shape.ram_pages;
        self.planner = planner;
        self.enter(view, changes);
        if has_grown {
            self.record(format!("the nodes have room for {} of RAM", Size(self.view.shape.ram_pages.into())));
        }
        if let Some(node) = leaving.filter(|_| after < before) {
            self.record(format!("without node {node} the guest survives one loss, and no longer two"));
        }
        for Member { id, address, .. } in joiners {
            if self.view.member(id).is_some() {
                self.record(format!("node {id} at {address} joined"));
            }
        }
        if let Some(node) = leaving.filter(|&node| self.view.member(node).is_none()) {
            self.record(format!("node {node} was drained, and has left"));
            self.depart(node, Departure::Drained, changes);
        }
        Ok(())
    }

    fn check_plan(&self, view: Option<View>, least_survived: usize) -> Result<View, String> {
        let mut view = view.ok_or("nothing is left to move")?;
        if !self.commits.has_checkpoints_on(|node| view.member(node).is_some()) {
            return Err("it would drop the last checkpoint".into());
        }
        view.resume = Some(self.commits.resume_in(&view, false));
        view.check().map_err(|flaw| flaw.to_string())?;
        if survives(&view, margin_of(&view)) < least_survived {
            return Err("it would lower the guest's protection".into());
        }
        Ok(view)
    }

    /// Everything stays where it is, and any move or drain is called off.
    fn void_plan(&mut self, flaw: &str, changes: &mut Vec<Change>) {
        let mut view = self.successor();
        if let Some(abandoned) = self.planner.moving.take() {
            view.stripes.retain(|stripe| stripe.id < abandoned.first_new_stripe);
        }
        (self.planner.leaving, self.planner.is_cramped, self.unsettled) = (None, true, false);
        self.planner.wanted_ram_pages = None;
        self.enter(view, changes);
        self.record(format!("a move or a drain is called off, which is a bug in spanvm: {flaw}"));
    }
}

fn survives(view: &View, margin: usize) -> usize {
    margin.min((view.members.len() - 1) / 2)
}

#[cfg(test)]
mod tests {
    use spanvm_units::{Epoch, Medium, NodeId, Shape, Tolerance};

    use super::*;
    use crate::{Staged, first_view};

    fn protected_on_five() -> Ledger {
        let member = |id| Member {
            id: NodeId(id),
            address: ([127, 0, 0, 1], id as u16).into(),
            pid: id,
            budget_pages: 1 << 20,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let shape =
            Shape { tolerance: Tolerance::two_losses(Medium::Ram), ..Shape::new(5, 1 << 16, 5, true) };
        let mut ledger = Ledger::new(first_view(shape, (1..=5).map(member).collect()).unwrap().into());
        ledger.commit(Epoch(1), Staged { whole: true, quiesced: false }, &mut Vec::new());
        ledger
    }

    #[test]
    fn bad_plan_is_void_and_leaves_the_guest_as_it_was() {
        let spoilers: [fn(&mut Option<View>); 3] = [
            |plan| *plan = None,
            |plan| plan.as_mut().unwrap().stripes[0].second_holder = None,
            |plan| plan.as_mut().unwrap().homes[0] = NodeId(9),
        ];
        for spoil in spoilers {
            let mut ledger = protected_on_five();
            let (before, mut plan) = (ledger.view.clone(), Some(ledger.successor()));
            spoil(&mut plan);
            assert!(ledger.follow_plan(ledger.planner.clone(), plan, &mut Vec::new()).is_err());
            ledger.view.check_follows(&before, true).unwrap();
            assert_eq!((ledger.survives(), &ledger.view.homes), (2, &before.homes));
        }
    }
}
