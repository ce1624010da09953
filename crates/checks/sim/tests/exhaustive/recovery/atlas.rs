//! The states of single nodes, by number.
//!
//! A home store owns frames, and cannot be copied. So a node's state is kept as inputs that lead to it, and each
//! new input is tried once, on a replay. There are far fewer states of a node than of the cluster.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use spanvm_units::{Lane, NodeId};

use super::history::History;
use super::node::{Facts, Input, Node};
use crate::search::{Flaw, hash_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NodeState(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct InputId(u32);

/// What a node sends: to whom, on which lane, and what that is to the receiver.
pub type Sent = Rc<[(NodeId, Lane, InputId)]>;

#[derive(Default)]
pub struct Atlas {
    states: Vec<(NodeId, Vec<InputId>, Facts)>,
    by_description: FxHashMap<u64, NodeState>,
    inputs: Vec<Input>,
    input_ids: FxHashMap<Input, InputId>,
    outcomes: FxHashMap<(NodeState, InputId), (NodeState, Sent)>,
}

impl Atlas {
    pub fn power_on(&mut self, me: NodeId) -> NodeState {
        let enter = self.number(Input::Enter(History::default()));
        self.replay(me, vec![enter]).expect("the first view is sound").0
    }

    pub fn facts(&self, state: NodeState) -> &Facts {
        &self.states[state.0 as usize].2
    }

    pub fn input(&self, id: InputId) -> &Input {
        &self.inputs[id.0 as usize]
    }

    pub fn number(&mut self, input: Input) -> InputId {
        *self.input_ids.entry(input).or_insert_with_key(|input| {
            self.inputs.push(input.clone());
            InputId(self.inputs.len() as u32 - 1)
        })
    }

    pub fn outcome(&mut self, state: NodeState, input: InputId) -> Result<(NodeState, Sent), Flaw> {
        if let Some(known) = self.outcomes.get(&(state, input)) {
            return Ok(known.clone());
        }
        let (me, before, _) = &self.states[state.0 as usize];
        let outcome = self.replay(*me, [before, &[input][..]].concat())?;
        self.outcomes.insert((state, input), outcome.clone());
        Ok(outcome)
    }

    fn replay(&mut self, me: NodeId, inputs: Vec<InputId>) -> Result<(NodeState, Sent), Flaw> {
        let mut node = Node::new(me);
        inputs
            .iter()
            .try_for_each(|&id| node.handle(self.input(id)))
            .map_err(|violation| violation.to_string())?;
        let state = *self.by_description.entry(hash_of(&node.describe())).or_insert_with(|| {
            self.states.push((me, inputs, node.facts.clone()));
            NodeState(self.states.len() as u32 - 1)
        });
        let epoch = node.facts.epochs.running();
        let sent = node
            .sent
            .into_iter()
            .map(|(to, message)| (to, message.lane(), self.number(Input::Receive(epoch, message))));
        Ok((state, sent.collect()))
    }
}
