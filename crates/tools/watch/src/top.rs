//! One screen of `spanvm top`.
//!
//! It wants 100 columns, and makes do with 80. Each kind of time has a shade as well as a colour, so it reads
//! without colour too.

use ratatui::buffer::Buffer;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::{Line, Span};
use ratatui::widgets::{Paragraph, Row, Table, Widget, Wrap};
use spanvm_control::GuestState;
use spanvm_profile::{Count, Doing, Tally};
use spanvm_units::Lane;

use crate::findings::mean_wait;
use crate::words::{bytes, count};
use crate::{Findings, NodeProfile, NodeReport, Report};

const FULL_WIDTH: u16 = 100;
/// What the two lists get, if the nodes would fill the screen.
const LEAST_LIST_LINES: u16 = 12;

/// A guest at one moment.
pub struct Top {
    /// Its state.
    pub report: Report,
    /// The profile of its last second.
    pub findings: Findings,
    /// How many nodes have been scrolled past.
    pub scroll: usize,
}

impl Top {
    /// The screen as plain text, with room for every node.
    pub fn to_text(&self) -> String {
        let area = Rect::new(0, 0, FULL_WIDTH, self.report.nodes.len().min(4096) as u16 + 30);
        let mut screen = Buffer::empty(area);
        self.render(area, &mut screen);
        let text_of = |row: Rect| row.positions().map(|cell| screen[cell].symbol()).collect::<String>();
        let mut lines: Vec<_> = area.rows().map(|row| text_of(row).trim_end().to_owned()).collect();
        lines.dedup_by(|line, above| line.is_empty() && above.is_empty());
        lines.join("\n").trim_end().to_owned() + "\n"
    }

    fn heading(&self) -> Paragraph<'_> {
        let Self { report, findings, .. } = self;
        let colour = match report.state {
            GuestState::Running if report.protected => Color::Green,
            GuestState::Frozen => Color::Red,
            _ => Color::Yellow,
        };
        let mut first = Line::from(report.headline().fg(colour).bold());
        if report.nodes.is_empty() {
            return Paragraph::new(first);
        }
        first.push_span(format!(": {}", report.subline()));
        let shares = Doing::ALL.map(|doing| (doing, findings.total.nanos.share(doing) * 100.0));
        let key = shares
            .into_iter()
            .filter(|&(_, share)| share >= 0.5)
            .flat_map(|(doing, share)| [cells(doing, 1), format!(" {} {share:.0}%  ", doing.name()).into()]);
        let rooms = Vec::from_iter(report.rooms.iter().map(ToString::to_string)).join(", ");
        let diagnosis = if findings.nodes.is_empty() { String::new() } else { findings.diagnosis() };
        Paragraph::new(vec![first, Line::from_iter(key), diagnosis.into(), format!("free: {rooms}").into()])
    }

    /// What is wrong, or else the last thing that happened.
    fn news(&self) -> &str {
        self.report.detail.as_ref().or(self.report.history.last()).map_or("", String::as_str)
    }

    fn nodes(&self, width: u16) -> Table<'_> {
        let (bar_cells, wait_cells) = if width < FULL_WIDTH { (10, 0) } else { (20, 7) };
        let heads =
            ["node", "vCPUs", "their time", "memory", "full", "instr/s", "misses/s", "wait", "sent/s"];
        let widths = [
            Fill(1),
            Length(7),
            Length(bar_cells),
            Length(8),
            Length(4),
            Length(7),
            Length(8),
            Length(wait_cells),
            Length(9),
        ];
        let row = |node: &NodeReport| {
            node_row(node, self.findings.nodes.iter().find(|watched| watched.id == node.id), bar_cells)
        };
        table(heads, widths, &[0, 2], self.report.nodes.iter().skip(self.scroll).map(row))
    }

    fn pages(&self) -> Table<'_> {
        let findings = &self.findings;
        let rows = findings.pages.iter().map(|page| {
            let (share, misses) = (findings.share(page.cost.nanos.total()), findings.miss_rate(&page.cost));
            vec![share.into(), misses.into(), page.address.clone().into(), page.description().into()]
        });
        let heads = ["waited", "misses/s", "hottest pages", "what, and who misses it"];
        table(heads, [Length(6), Length(8), Length(13), Fill(1)], &[2, 3], rows)
    }

    fn functions(&self) -> Table<'_> {
        let findings = &self.findings;
        let rows = findings.functions.iter().map(|function| {
            let (nanos, misses) = (&function.cost.nanos, findings.miss_rate(&function.cost));
            let cells = [findings.share(nanos.total()), misses, findings.share(nanos.get(Doing::Page))];
            cells.into_iter().chain([function.name.clone()]).map(Line::from).collect()
        });
        let heads = ["time", "misses/s", "waited", "busiest functions"];
        table(heads, [Length(6), Length(8), Length(6), Fill(1)], &[3], rows)
    }
}

impl Widget for &Top {
    fn render(self, area: Rect, screen: &mut Buffer) {
        let news_lines = 1 + (self.news().len() / usize::from(area.width.max(1))).min(4) as u16;
        let heading_lines = 3 + u16::from(!self.report.rooms.is_empty());
        let [heading, news, rest] =
            Layout::vertical([Length(heading_lines), Length(news_lines), Fill(1)]).areas(area);
        let room = rest.height.saturating_sub(LEAST_LIST_LINES).max(4);
        let node_lines = (self.report.nodes.len() + 1).min(room.into()) as u16;
        let [nodes, pages, functions] =
            Layout::vertical([Length(node_lines), Fill(1), Fill(1)]).spacing(1).areas(rest);
        self.heading().render(heading, screen);
        Paragraph::new(self.news().yellow()).wrap(Wrap { trim: true }).render(news, screen);
        if !self.report.nodes.is_empty() {
            self.nodes(area.width).render(nodes, screen);
            self.pages().render(pages, screen);
            self.functions().render(functions, screen);
        }
    }
}

fn node_row(node: &NodeReport, watched: Option<&NodeProfile>, bar_cells: u16) -> Vec<Line<'static>> {
    let mut row = vec![node.address.to_string().into(), node.placement().into()];
    let (Some(dials), Some(NodeProfile { seconds, counts, cost, .. })) = (&node.dials, watched) else {
        row.push("no answer".red().into());
        return row;
    };
    let held = dials.ram_bytes.saturating_add(dials.spilled_bytes) as f64;
    let full = format!("{:.0}%", 100.0 * held / node.budget_bytes.max(1) as f64);
    let sent: f64 = Lane::ALL.map(|lane| counts.get(Count::of_lane(lane).1) as f64).iter().sum();
    row.extend([
        bar(&cost.nanos, bar_cells),
        bytes(held).into(),
        if dials.spilled_bytes > 0 { full.red().into() } else { full.into() },
        count(counts.get(Count::Instructions) as f64 / seconds).into(),
        count(counts.get(Count::Misses) as f64 / seconds).into(),
        mean_wait(cost).into(),
        bytes(sent / seconds).into(),
    ]);
    row
}

/// Each boundary is rounded, and not each length, so the bar is always whole.
fn bar(nanos: &Tally<Doing>, length: u16) -> Line<'static> {
    let (mut sum, mut drawn) = (0.0, 0);
    Line::from_iter(Doing::ALL.map(|doing| {
        sum += nanos.share(doing);
        let end = (sum * f64::from(length)).round() as usize;
        cells(doing, end - std::mem::replace(&mut drawn, end))
    }))
}

fn cells(doing: Doing, count: usize) -> Span<'static> {
    let (shade, colour) = match doing {
        Doing::Running => ("█", Color::Green),
        Doing::Spinning => ("▓", Color::Yellow),
        Doing::Page => ("▒", Color::Red),
        Doing::Epoch => ("e", Color::Magenta),
        Doing::Fence => ("f", Color::Cyan),
        Doing::Device => ("d", Color::Cyan),
        Doing::Core => ("░", Color::Blue),
        Doing::Idle => ("·", Color::DarkGray),
    };
    shade.repeat(count).fg(colour)
}

/// The columns of `text` are set to the left, and the others, of numbers, to the right.
fn table<'a, const COLUMNS: usize>(
    heads: [&'a str; COLUMNS],
    widths: [Constraint; COLUMNS],
    text: &[usize],
    rows: impl Iterator<Item = Vec<Line<'a>>>,
) -> Table<'a> {
    let align =
        |(column, cell): (usize, Line<'a>)| if text.contains(&column) { cell } else { cell.right_aligned() };
    let row = |cells: Vec<Line<'a>>| Row::new(cells.into_iter().enumerate().map(align));
    Table::new(rows.map(row), widths).header(row(heads.map(Line::from).into()).style(Style::new().reversed()))
}
