//! Keeping up with every member, for as long as somebody watches.
//!
//! Each node has a thread that asks it once a second, and leaves the answer at a *post*. A look reads only the
//! posts, so it never waits for a node. An answer that has grown old counts as silence.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spanvm_control::{Activity, CallError, Connection, Description, Roster};
use spanvm_disk::RunId;
use spanvm_profile::Profile;
use spanvm_transport::Keys;
use spanvm_watch::{NodeProfile, Report};

use super::profile::{PATIENCE, PIECE, take_piece};
use crate::cluster::report::{Survey, lost, status, stopped, unknown};
use crate::{Error, Subject};

const OLD: Duration = Duration::from_secs(3);

pub(super) struct Monitor {
    subject: Subject,
    takes_profiles: bool,
    /// A node's thread ends soon after its post has gone.
    posts: HashMap<SocketAddr, Arc<Mutex<Post>>>,
    members: Vec<SocketAddr>,
    /// The last guest that was seen, unless it has ended in good order. Without a state folder, nothing else tells a loss from an end.
    unended: Option<RunId>,
}

#[derive(Default)]
struct Post {
    /// `None` inside if the call was refused.
    answer: Option<(Instant, Option<Description>)>,
    piece: Option<(NodeProfile, Profile)>,
    /// Whether the node has been asked everything once.
    is_tried: bool,
}

impl Monitor {
    /// Returns when the nodes have had time for their first answers.
    pub fn start(subject: Subject, takes_profiles: bool) -> Result<Self, Error> {
        let members = status(&subject)?.nodes.iter().map(|node| node.address).collect();
        let mut monitor = Self { subject, takes_profiles, posts: HashMap::new(), members, unended: None };
        monitor.look();
        let deadline = Instant::now() + OLD;
        while Instant::now() < deadline && !monitor.posts.values().all(|post| post.lock().is_tried) {
            thread::sleep(Duration::from_millis(10));
        }
        Ok(monitor)
    }

    /// How things stand. A state folder that has gone is a guest that has stopped.
    pub fn look(&mut self) -> Report {
        let mut is_lost = false;
        let report = self.subject.clone().report(|keys, addresses, run| {
            self.keep_posts(keys, addresses);
            let mut survey = self.survey(run);
            if run.is_none() {
                survey.weigh_refusals(&Roster::default());
            }
            let latest = survey.best.as_ref().map(|status| status.run).or(self.unended);
            self.unended = latest.filter(|&it| !survey.has_seen_end_of(it) || survey.has_seen_loss_of(it));
            is_lost = run.is_none()
                && self.unended.is_some()
                && survey.best.is_none()
                && !survey.may_have_members();
            survey
        });
        let report = match report {
            _ if is_lost => lost(),
            Ok(report) => report,
            Err(Error::NoRun(_)) => stopped(),
            Err(error) => unknown(&error),
        };
        self.members = report.nodes.iter().map(|node| node.address).collect();
        report
    }

    /// The latest profiles of the members that answer, and their sum.
    pub fn profiles(&self, report: &Report) -> (Vec<NodeProfile>, Profile) {
        let (mut nodes, mut sum) = (Vec::new(), Profile::default());
        let answering = report.nodes.iter().filter(|node| node.dials.is_some());
        for post in answering.filter_map(|node| self.posts.get(&node.address)) {
            if let Some((node, profile)) = &post.lock().piece {
                nodes.push(node.clone());
                sum += profile;
            }
        }
        (nodes, sum)
    }

    fn keep_posts(&mut self, keys: &Keys, addresses: Vec<SocketAddr>) {
        let mut old = std::mem::take(&mut self.posts);
        for &address in addresses.iter().chain(&self.members) {
            let open = || {
                let post = Arc::default();
                let asker = Asker { address, keys: keys.clone(), post: Arc::downgrade(&post) };
                let takes_profiles = self.takes_profiles;
                thread::spawn(move || asker.run(takes_profiles));
                post
            };
            self.posts.entry(address).or_insert_with(|| old.remove(&address).unwrap_or_else(open));
        }
    }

    fn survey(&self, run: Option<RunId>) -> Survey {
        let mut survey = Survey::default();
        for (&address, post) in &self.posts {
            match post.lock().answer.clone().filter(|(time, _)| time.elapsed() < OLD) {
                Some((_, Some(node))) => survey.handle_answer(address, node, run),
                Some((_, None)) => survey.handle_refusal(address),
                None => survey.has_silence = true,
            }
        }
        survey
    }
}

struct Asker {
    address: SocketAddr,
    keys: Keys,
    post: Weak<Mutex<Post>>,
}

impl Asker {
    fn run(self, takes_profiles: bool) {
        while self.post.strong_count() > 0 {
            if self.keep_asking(takes_profiles).is_err_and(|error| error.is_nobody_there()) {
                self.write(|post| post.answer = Some((Instant::now(), None)));
            }
            self.write(|post| (post.piece, post.is_tried) = (None, true));
            thread::sleep(PIECE);
        }
    }

    fn keep_asking(&self, takes_profiles: bool) -> Result<(), CallError> {
        let mut connection = Connection::open(self.address, &self.keys, PATIENCE)?;
        while self.post.strong_count() > 0 {
            let (mut node, mut piece) = (connection.describe()?, None);
            if let (Activity::Member(status), true) = (&node.activity, takes_profiles) {
                let run = status.run;
                self.write(|post| post.answer = Some((Instant::now(), Some(node.clone()))));
                piece = Some(take_piece(&mut connection, run, &mut node)?);
            }
            let rest = if piece.is_some() { Duration::ZERO } else { PIECE };
            self.write(|post| {
                *post = Post { answer: Some((Instant::now(), Some(node))), piece, is_tried: true }
            });
            thread::sleep(rest);
        }
        Ok(())
    }

    fn write(&self, change: impl FnOnce(&mut Post)) {
        if let Some(post) = self.post.upgrade() {
            change(&mut post.lock());
        }
    }
}
