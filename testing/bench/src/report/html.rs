//! The report as one page that needs nothing else: plots over time, with the faults marked on them.

use super::{Amount, Instant, Report};
use crate::trade::Trade;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 220.0;
const COLOURS: [&str; 8] =
    ["#2563eb", "#ea580c", "#9ca3af", "#16a34a", "#9333ea", "#0891b2", "#ca8a04", "#db2777"];
const STYLE: &str = "body{font:15px system-ui,sans-serif;max-width:1000px;margin:2em auto;padding:0 1em;color:#1f2937}\
    pre{font-size:12px;overflow-x:auto}h2{font-size:16px;margin-bottom:0}span{margin-left:1.2em;font-weight:400}\
    svg text{font-size:11px;fill:#6b7280}polyline{fill:none;stroke-width:1.5}line{stroke:#e5e7eb}";

/// A name, and a value for each second.
type Curve<'a> = (&'a str, Vec<Option<f64>>);

#[derive(Clone, Copy)]
enum Scale {
    /// From a millisecond to ten seconds. What never arrived is drawn at the top.
    Latency,
    Linear(f64),
}

impl Scale {
    fn fitting(curves: &[Curve]) -> Self {
        let top = curves
            .iter()
            .flat_map(|(_, values)| values.iter().flatten())
            .fold(1e-3, |top: f64, value| top.max(*value));
        let step = 10f64.powf(top.log10().floor()) * 0.4;
        Self::Linear((top / step).ceil() * step)
    }

    fn y(self, value: f64) -> f64 {
        let share = match self {
            Self::Latency => value.log10() / 4.0,
            Self::Linear(top) => value / top,
        };
        HEIGHT * (1.0 - share.clamp(0.0, 1.0))
    }

    fn ticks(self) -> [f64; 5] {
        [0.0, 1.0, 2.0, 3.0, 4.0].map(|step| match self {
            Self::Latency => 10f64.powf(step),
            Self::Linear(top) => top * step / 4.0,
        })
    }
}

impl Report {
    pub(super) fn page(&self) -> String {
        let curve = |name, value: fn(&Instant) -> Option<f64>| -> Curve {
            (name, self.timeline.iter().map(value).collect())
        };
        let view = [
            curve("p50", |at| at.view.p50.0),
            curve("p99", |at| at.view.p99.0),
            curve("max", |at| at.view.max.0),
        ];
        let ack = [
            curve("p50", |at| at.ack.p50.0),
            curve("p99", |at| at.ack.p99.0),
            curve("max", |at| at.ack.max.0),
        ];
        let load =
            [curve("calls", |at| Some(at.calls as f64)), curve("commits", |at| Some(at.commits as f64))];
        let highest = |values: fn(&super::ProcessRow) -> &[f64]| {
            [Trade::Node, Trade::Gateway, Trade::Edge, Trade::Bots].map(|role| {
                let of_role = self.processes.iter().filter(|process| process.role == role);
                let at = |second: usize| {
                    of_role.clone().filter_map(|one| values(one).get(second).copied()).reduce(f64::max)
                };
                (role.name(), (0..self.timeline.len()).map(at).collect())
            })
        };
        let (cpu, memory) = (highest(|one| &one.cores_by_second), highest(|one| &one.memory_mib_by_second));
        let [disk, ..] = highest(|one| &one.disk_mib_by_second).map(|curve| [curve]);
        let plots = [
            self.plot("From call to view, ms", Scale::Latency, &view),
            self.plot("Its p99 by call", Scale::Latency, &self.class_curves("view_ms call=")),
            self.plot("Its p99 by who sees it", Scale::Latency, &self.class_curves("view_ms group=")),
            self.plot("From call to answer, ms", Scale::Latency, &ack),
            self.plot("A second", Scale::fitting(&load), &load),
            self.plot("Cores used by the busiest", Scale::fitting(&cpu), &cpu),
            self.plot("MiB held by the largest", Scale::fitting(&memory), &memory),
            self.plot("MiB on the fullest disk", Scale::fitting(&disk), &disk),
        ];
        let (name, summary, text) =
            (escape(&self.workload), escape(&self.summary()), escape(&self.to_string()));
        format!(
            "<!doctype html><meta charset=utf-8><title>{name}</title><style>{STYLE}</style>\n\
             <h1>{name}</h1><p>{summary}</p>\n{}\n<pre>{text}</pre>\n",
            plots.join("\n")
        )
    }

    fn class_curves(&self, prefix: &str) -> Vec<Curve<'_>> {
        let curves = self.classes.iter().filter_map(|class| {
            let at = |second: usize| class.p99.get(second / class.slice_seconds as usize)?.0;
            Some((class.what.strip_prefix(prefix)?, (0..self.timeline.len()).map(at).collect()))
        });
        curves.collect()
    }

    fn plot(&self, title: &str, scale: Scale, curves: &[Curve]) -> String {
        let x = |second: f64| WIDTH * second / self.timeline.len() as f64;
        let mut shapes = Vec::new();
        for (index, fault) in self.faults.iter().enumerate() {
            let (left, width, label) =
                (x(fault.from), x(fault.until - fault.from).max(1.0), 12 + index % 3 * 12);
            shapes.push(format!(
                "<rect x='{left:.1}' width='{width:.1}' height='{HEIGHT}' fill='#dc2626' opacity='.1'/>"
            ));
            shapes.push(format!("<text x='{:.1}' y='{label}'>{}</text>", left + 2.0, escape(&fault.what)));
        }
        for tick in scale.ticks() {
            let (y, label) = (scale.y(tick), Amount(Some((tick * 1e4).round() / 1e4)));
            shapes.push(format!("<line x2='{WIDTH}' y1='{y:.1}' y2='{y:.1}'/><text x='-6' y='{y:.1}' text-anchor='end'>{label}</text>"));
        }
        for second in (0..=self.timeline.len()).step_by(self.timeline.len().div_ceil(65) * 5) {
            shapes.push(format!(
                "<text x='{:.1}' y='{}' text-anchor='middle'>{second} s</text>",
                x(second as f64),
                HEIGHT + 16.0
            ));
        }
        let mut legend = String::new();
        for ((name, values), colour) in curves.iter().zip(COLOURS.iter().cycle()) {
            let point = |(second, value): (usize, &Option<f64>)| {
                Some(format!("{:.1},{:.1}", x(second as f64 + 0.5), scale.y((*value)?)))
            };
            let points: Vec<_> = values.iter().enumerate().filter_map(point).collect();
            shapes.push(format!("<polyline stroke='{colour}' points='{}'/>", points.join(" ")));
            legend += &format!("<span style='color:{colour}'>{}</span>", escape(name));
        }
        format!(
            "<h2>{title}{legend}</h2><svg viewBox='-60 -12 {} {}'>{}</svg>",
            WIDTH + 80.0,
            HEIGHT + 36.0,
            shapes.concat()
        )
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
