//! Samples, and the table that sums them up.

use std::fmt;

use serde::Serialize;

/// One timed step.
#[derive(Serialize)]
pub struct Sample {
    pub case: String,
    pub step: &'static str,
    pub round_trip_ms: u128,
    pub tool: String,
    pub seconds: f64,
    /// The client's peak resident memory, or 0 if it is not a process of its own.
    pub peak_bytes: u64,
    pub sent_bytes: Option<u64>,
}

/// Every sample so far. It displays as a Markdown table with a column for each tool.
#[derive(Default)]
pub struct Report(Vec<Sample>);

impl Report {
    /// Keeps a sample and prints it, so that a run that fails later loses nothing.
    pub fn add(&mut self, sample: Sample) {
        println!("{}", serde_json::to_string(&sample).expect("samples are plain data"));
        self.0.push(sample);
    }

    /// The distinct values of a field, in order of first appearance.
    fn distinct<'a, T: PartialEq>(&'a self, field: impl Fn(&'a Sample) -> T) -> Vec<T> {
        let mut values = Vec::new();
        for value in self.0.iter().map(field) {
            if !values.contains(&value) {
                values.push(value);
            }
        }
        values
    }
}

impl Sample {
    fn row(&self) -> String {
        format!("{} {} {} ms", self.case, self.step, self.round_trip_ms)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tools = self.distinct(|sample| sample.tool.as_str());
        writeln!(f, "Median seconds (range); peak MB; most MB sent by a small change")?;
        writeln!(f, "|work|{}|\n|-|{}", tools.join("|"), "-|".repeat(tools.len()))?;
        for row in self.distinct(Sample::row) {
            let cells = tools.iter().map(|tool| {
                cell(self.0.iter().filter(|it| it.tool == *tool && it.row() == row).collect())
            });
            writeln!(f, "|{row}|{}|", cells.collect::<Vec<_>>().join("|"))?;
        }
        Ok(())
    }
}

fn cell(mut samples: Vec<&Sample>) -> String {
    samples.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
    let (Some(best), Some(worst)) = (samples.first(), samples.last()) else { return String::new() };
    let mut cell = format!("{:.2}", samples[samples.len() / 2].seconds);
    if samples.len() > 1 {
        cell += &format!(" ({:.2}-{:.2})", best.seconds, worst.seconds);
    }
    if let Some(peak @ 1..) = samples.iter().map(|sample| sample.peak_bytes).max() {
        cell += &format!("; {}", peak / 1_000_000);
    }
    let sent = samples.iter().filter_map(|sample| sample.sent_bytes).max();
    if let Some(sent) = sent.filter(|_| matches!(best.step, "insert" | "rename")) {
        cell += &format!("; {:.2}", sent as f64 / 1e6);
    }
    cell
}
