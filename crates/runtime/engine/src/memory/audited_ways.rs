//! A vCPU's cache of lines, as the protocol sees it. It reports every change of rights to whoever audits them.
//!
//! A line is reported as one thing while all of its words have the same rights, and word by word while it is split.

use spanvm_coherence::Ways;
use spanvm_memory::{LineBytes, LineCache};
use spanvm_planted::strikes;
use spanvm_units::{Access, Epoch, LineNumber, Rights, VcpuId, Words};

use crate::LineHandover;
use crate::node::LocalNode;

pub(super) struct AuditedWays<'a> {
    pub vcpu: VcpuId,
    pub cache: &'a LineCache,
    pub node: &'a LocalNode,
}

impl AuditedWays<'_> {
    /// A written line stays writable in the next epoch. Returns the words that may have been written.
    pub fn cross_cut(&self, line: LineNumber) -> Words {
        let (rights, _) = self.cache.standing(line);
        if self.node.cx.is_audited {
            for word in parts(rights, rights.writable) {
                self.record(self.node.epoch, line, word, Some(Access::Read));
                self.record(self.node.epoch.next(), line, word, Some(Access::Write));
            }
        }
        rights.writable
    }

    /// The cache must have the bytes of all words that either the old rights or the new can read.
    fn record_change(&self, line: LineNumber, old: Rights, new: Rights) {
        let record = |word, access| self.record(self.node.epoch, line, word, access);
        let old = if old.are_uniform() == new.are_uniform() {
            old
        } else {
            parts(old, old.readable).for_each(|word| record(word, None));
            Rights::default()
        };
        for word in parts(new, Words::ALL) {
            let access = |rights: Rights| rights.within(word.map_or(Words::ALL, Words::single)).most();
            // Words that stay writable go home with those that are given up, and no cut will tell of them then.
            if access(old) != access(new) || access(new) == Some(Access::Write) {
                record(word, access(new));
            }
        }
    }

    fn record(&self, epoch: Epoch, line: LineNumber, word: Option<usize>, access: Option<Access>) {
        let (view, (bytes, _)) = (self.node.view.id, self.cache.peek(line).expect("the line is held"));
        let handover = LineHandover { view, epoch, vcpu: self.vcpu, line, word, access, bytes };
        self.node.cx.host.record_line_handover(handover);
    }

    /// Only a planted bug does this.
    fn revoke_but_leave_readable(&self, line: LineNumber) -> Option<LineBytes> {
        let ((bytes, _), written) = (self.cache.peek(line)?, self.cache.revoke(line));
        self.cache.reserve(line).ok()?;
        self.cache.grant(line, Access::Read, &bytes);
        written
    }
}

/// How some words of a line with these rights are reported: each by its position, or all of them as `None`.
fn parts(rights: Rights, words: Words) -> impl Iterator<Item = Option<usize>> {
    let is_whole = rights.are_uniform();
    let singly = words.positions().filter(move |_| !is_whole).map(Some);
    singly.chain((is_whole && !words.is_empty()).then_some(None))
}

impl Ways for AuditedWays<'_> {
    type Bytes = LineBytes;

    #[inline]
    fn standing(&self, line: LineNumber) -> (Rights, bool) {
        self.cache.standing(line)
    }

    #[inline]
    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>> {
        self.cache.reserve(line).map_err(|full| full.victim)
    }

    #[inline]
    fn grant(&self, line: LineNumber, rights: Rights, bytes: &LineBytes) {
        let old = self.node.cx.is_audited.then(|| self.standing(line).0);
        self.cache.grant(line, rights, bytes);
        old.inspect(|&old| self.record_change(line, old, rights));
    }

    #[inline]
    fn cut_down(&self, line: LineNumber, keep: Words) -> Option<LineBytes> {
        if self.node.cx.is_audited {
            let (old, _) = self.standing(line);
            self.record_change(line, old, old.within(keep));
        }
        if strikes("usable-recalled-line", 2000) && !self.standing(line).1 {
            return self.revoke_but_leave_readable(line);
        }
        self.cache.cut_down(line, keep)
    }
}
