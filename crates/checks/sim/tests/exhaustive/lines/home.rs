//! The page's home, with its two directories joined as the engine joins them.

use spanvm_coherence::{
    BY_LINES, Directory, HolderId, HomeAction, LineAction, LineDirectory, LineRequest, Need, Violation,
};
use spanvm_units::{Access, NodeId, Words};

use super::{Keep, LINES, Latest, Message, PAGE, Sent, index_of, number_of};
use crate::printed::Printed;
use crate::search::Flaw;

#[derive(Clone, Hash)]
pub(super) struct Home {
    pages: Printed<Directory>,
    lines: Printed<LineDirectory>,
    pub frame: [Latest; LINES],
    /// Requests to write for which the epoch has no room.
    awaiting_cut: Vec<(usize, HolderId)>,
}

/// The directories during a step, with what they have asked for.
struct Open {
    pages: Directory,
    lines: LineDirectory,
    page_actions: Vec<HomeAction>,
    line_actions: Vec<LineAction>,
}

impl Home {
    pub fn new() -> Self {
        let (pages, lines) = (Printed::new(Directory::new(id(0))), Printed::new(LineDirectory::default()));
        Self { pages, lines, frame: [true; LINES], awaiting_cut: Vec::new() }
    }

    pub fn has_requests_awaiting_cut(&self) -> bool {
        !self.awaiting_cut.is_empty()
    }

    /// What it believes that a vCPU holds: of the page, for the node with its number, and of each line.
    pub fn belief(&self, holder: HolderId) -> (Keep, [Keep; LINES]) {
        let of_line = |line| super::whole(self.lines.0.rights_of(number_of(line), holder));
        (self.pages.0.access_of(PAGE, id(holder.1.index())), std::array::from_fn(of_line))
    }

    pub fn handle_message(
        &mut self,
        from: HolderId,
        message: Message,
        has_room: bool,
        sent: &mut Sent,
    ) -> Result<(), Flaw> {
        let is_writer = |line: usize| self.belief(from).1[line] == Some(Access::Write);
        match message {
            Message::Request(line, Need::Write) if !has_room => {
                self.awaiting_cut.push((line, from));
                return Ok(());
            }
            Message::Release(line, Some(_)) | Message::WriteBack(line, _) if !is_writer(line) => {
                return Err("bytes come from a node that may not write".into());
            }
            Message::Release(line, Some(latest)) | Message::WriteBack(line, latest) => {
                self.frame[line] = latest
            }
            Message::PageRelease(_, Some(lines)) => self.frame = lines,
            _ => {}
        }
        self.change(sent, |Open { pages, lines, page_actions, line_actions }| match message {
            Message::Request(line, need) => lines.handle_request(
                request(line, from, if has_room { need } else { Need::Read }),
                pages,
                line_actions,
            ),
            Message::Release(line, _) => {
                lines.handle_release(number_of(line), from, Words::NONE, line_actions).map(drop)
            }
            Message::PageRequest(access) => pages.handle_request(PAGE, from.0, access, page_actions),
            Message::PageRelease(keep, _) => pages.handle_release(PAGE, from.0, keep, page_actions),
            _ => Ok(()),
        })
    }

    pub fn cut(&mut self, sent: &mut Sent) -> Result<(), Flaw> {
        let waiting = std::mem::take(&mut self.awaiting_cut);
        self.change(sent, |Open { pages, lines, line_actions, .. }| {
            waiting.into_iter().try_for_each(|(line, from)| {
                lines.handle_request(request(line, from, Need::Write), pages, line_actions)
            })
        })
    }

    fn change(
        &mut self,
        sent: &mut Sent,
        event: impl FnOnce(&mut Open) -> Result<(), Violation>,
    ) -> Result<(), Flaw> {
        let (pages, lines) = (Directory::clone(&self.pages.0), LineDirectory::clone(&self.lines.0));
        let mut open = Open { pages, lines, page_actions: Vec::new(), line_actions: Vec::new() };
        event(&mut open)
            .and_then(|()| open.settle(self.frame, sent))
            .map_err(|refused| refused.to_string())?;
        if open.pages != *self.pages.0 {
            self.pages = Printed::new(open.pages);
        }
        self.lines = Printed::new(open.lines);
        Ok(())
    }
}

impl Open {
    fn settle(&mut self, frame: [Latest; LINES], sent: &mut Sent) -> Result<(), Violation> {
        let Self { pages, lines, page_actions, line_actions } = self;
        while !(page_actions.is_empty() && line_actions.is_empty()) {
            for action in page_actions.drain(..) {
                match action {
                    HomeAction::Grant { to: BY_LINES, access, .. } => {
                        lines.handle_page_grant(PAGE, access, line_actions)
                    }
                    HomeAction::Recall { from: BY_LINES, keep, .. } => {
                        lines.handle_page_recall(PAGE, keep, line_actions)
                    }
                    HomeAction::Grant { to, access, upgrade, .. } => {
                        sent.push((to.index(), Message::PageGrant(access, (!upgrade).then_some(frame))))
                    }
                    HomeAction::Recall { from, keep, .. } => {
                        sent.push((from.index(), Message::PageRecall(keep)))
                    }
                }
            }
            for action in line_actions.drain(..) {
                match action {
                    LineAction::Grant { line, to, rights } => {
                        let access = super::whole(rights).expect("a grant gives a right");
                        sent.push((
                            to.1.index(),
                            Message::Grant(index_of(line), access, frame[index_of(line)]),
                        ))
                    }
                    LineAction::Recall { line, from, keep } => {
                        assert!(keep.is_empty(), "no line is split here");
                        sent.push((from.1.index(), Message::Recall(index_of(line))))
                    }
                    LineAction::RequestPage(_, need) => {
                        pages.handle_request(PAGE, BY_LINES, pages.access_for(PAGE, need), page_actions)?
                    }
                    LineAction::ReleasePage(_, keep) => {
                        pages.handle_release(PAGE, BY_LINES, keep, page_actions)?
                    }
                }
            }
        }
        Ok(())
    }
}

fn request(line: usize, from: HolderId, need: Need) -> LineRequest {
    LineRequest { line: number_of(line), from, need, words: Words::ALL }
}

pub(super) fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}
