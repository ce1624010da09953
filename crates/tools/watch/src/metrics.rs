//! A report, in the text format that Prometheus scrapes.
//!
//! A node's series are labelled with its address, which outlasts a restart. Its id does not, and would make new
//! series for ever. A member that does not answer has `spanvm_node_up` 0, and no dials.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use spanvm_control::GuestState::*;
use spanvm_profile::{Count, Doing};

use crate::{Dials, NodeReport, Output, Report, Room};

const MOST_REQUEST_BYTES: u64 = 16 << 10;
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels = Vec<(&'static str, String)>;

struct Page(Registry);

/// Every metric.
pub fn text(report: &Report) -> String {
    let mut page = Page(Registry::with_prefix("spanvm"));
    page.add_guest(report);
    page.add_rooms(&report.rooms);
    page.add_output(report.output);
    page.add_members(&report.nodes);
    page.add_dials(&report.nodes);
    let mut text = String::new();
    encode(&mut text, &page.0).expect("a string takes any text");
    text
}

/// Reads the head of an HTTP request, which anyone may have sent, and makes the whole response.
pub fn respond(caller: impl Read, page: &str) -> io::Result<String> {
    let lines = BufReader::new(caller.take(MOST_REQUEST_BYTES)).lines();
    let head = lines
        .take_while(|line| !line.as_ref().is_ok_and(String::is_empty))
        .collect::<io::Result<Vec<_>>>()?;
    let words: Vec<_> = head.iter().take(1).flat_map(|line| line.split([' ', '?'])).collect();
    let (status, kind, body) = match words[..] {
        ["GET", "/metrics", ..] => ("200 OK", CONTENT_TYPE, page),
        _ => ("404 Not Found", "text/plain", "GET /metrics\n"),
    };
    let head = format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    Ok(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}"))
}

impl Page {
    fn add_guest(&mut self, report: &Report) {
        let states = [Booting, Running, Recovering, Frozen, Stopped]
            .map(|state| (vec![("state", state.to_string())], f64::from(state == report.state)));
        self.gauge("state", "1 for the state that the guest is in", states);
        let alone = |value: f64| (Labels::new(), value);
        let age = report.checkpoint_age_seconds.map(alone);
        self.gauge(
            "protected",
            "1 if the guest would survive the loss of a node",
            [alone(report.protected.into())],
        );
        let left = report.repair.map_or(0, |repair| repair.bytes_left);
        self.gauge("repair_left_bytes", "The most that all nodes have yet to rebuild", [alone(left as f64)]);
        let time = report.repair.and_then(|repair| repair.seconds_left).map(|seconds| alone(seconds as f64));
        self.gauge("repair_left_seconds", "How long that will take", time);
        self.gauge("lost", "1 if the guest has stopped because its nodes died", [alone(report.lost.into())]);
        self.gauge("view", "The current view", [alone(report.view.0.into())]);
        self.gauge("epoch", "The last commit", [alone(report.epoch.0 as f64)]);
        self.gauge("checkpoint_age_seconds", "The work that a failure would undo", age);
        self.counter(
            "failovers",
            "Members that the guest has lost and outlived",
            [alone(report.failovers.into())],
        );
    }

    fn add_rooms(&mut self, rooms: &[Room]) {
        let each = |value: fn(&Room) -> u64| {
            rooms.iter().map(move |room| (vec![("of", room.name.into())], value(room) as f64))
        };
        self.gauge(
            "guest_total_bytes",
            "The size of the guest's memory, or of a mounted disk",
            each(|it| it.total_bytes),
        );
        self.gauge(
            "guest_free_bytes",
            "What its programs could still have of that",
            each(|it| it.free_bytes),
        );
    }

    fn add_output(&mut self, output: Option<Output>) {
        let of = |value: fn(Output) -> f64| output.map(|output| (Labels::new(), value(output)));
        self.gauge("client_attached", "1 if the guest has a client", of(|it| it.client_attached.into()));
        self.gauge(
            "output_waiting_bytes",
            "The job's output that the client has not taken",
            of(|it| it.waiting_bytes as f64),
        );
        self.gauge(
            "output_blocked_seconds",
            "How long the job has been unable to write its output",
            of(|it| it.blocked_seconds),
        );
    }

    fn add_members(&mut self, nodes: &[NodeReport]) {
        let each = |value: fn(&NodeReport) -> f64| nodes.iter().map(move |node| (labels(node), value(node)));
        self.gauge("node_up", "1 if the member answers", each(|node| node.dials.is_some().into()));
        self.gauge("node_vcpus", "The vCPUs that it runs now", each(|node| node.vcpus_now as f64));
        self.gauge(
            "node_budget_bytes",
            "The most RAM that it gives to the guest",
            each(|node| node.budget_bytes as f64),
        );
    }

    fn add_dials(&mut self, nodes: &[NodeReport]) {
        let answers = || nodes.iter().filter_map(|node| Some((labels(node), node.dials.as_ref()?)));
        let each =
            |value: fn(&Dials) -> u64| answers().map(move |(labels, dials)| (labels, value(dials) as f64));
        self.gauge("node_ram_bytes", "What it holds for the guest in RAM", each(|dials| dials.ram_bytes));
        self.gauge(
            "node_spilled_bytes",
            "What it holds on disk, for want of RAM",
            each(|dials| dials.spilled_bytes),
        );
        self.gauge(
            "node_rebuild_bytes",
            "The most that it has yet to rebuild",
            each(|dials| dials.rebuild_bytes),
        );
        let times = answers().flat_map(|(labels, dials)| {
            Doing::ALL.map(|doing| {
                let labels = [labels.clone(), vec![("doing", doing.name().into())]].concat();
                (labels, dials.vcpu_nanos.get(doing) as f64 / 1e9)
            })
        });
        self.counter("node_vcpu_seconds", "The time of its vCPUs, by what they were doing", times);
        for &count in Count::ALL {
            let totals = answers().map(|(labels, dials)| (labels, dials.counts.get(count) as f64));
            self.counter(&format!("node_{}", count.name()), count.meaning(), totals);
        }
    }

    fn gauge(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        series.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    fn counter(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        series.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        self.0.register(name, help, family);
    }
}

fn labels(node: &NodeReport) -> Labels {
    vec![("node", node.address.to_string())]
}
