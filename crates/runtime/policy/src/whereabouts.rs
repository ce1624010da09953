//! Telling a thread that works on its own heap from one that works on a shared table.
//!
//! A large private hash table looks like any other table: it is written all over, and scanned. But Linux keeps it on the thread's own
//! node, so nearly every line that the thread fetches is *at home*. Such a thread needs no chunks at all once it has those pages whole.

/// A thread is at home while fewer than one line in five comes from another node.
const SCORE_PER_REMOTE_LINE: usize = 4;
const AT_HOME_SCORE: usize = 256;
const MOST_SCORE: usize = 1024;

/// Where one vCPU's lines have lately come from.
#[derive(Debug, Default)]
pub struct Whereabouts {
    score: usize,
}

impl Whereabouts {
    /// It peeks at so many lines of its own node, and at so many of others.
    pub fn handle_peek(&mut self, own_lines: usize, remote_lines: usize) {
        self.score =
            MOST_SCORE.min((self.score + own_lines).saturating_sub(remote_lines * SCORE_PER_REMOTE_LINE));
    }

    /// Whether nearly all are its own node's.
    pub fn is_at_home(&self) -> bool {
        self.score >= AT_HOME_SCORE
    }
}
