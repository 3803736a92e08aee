//! Draws the figures in the docs.

use std::{fs, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;

/// Colours that stay distinct for colour-blind readers (Okabe and Ito).
const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
];

/// Draws a CSV file as an SVG line chart beside it
#[derive(clap::Args, Debug)]
pub struct Args {
    /// A header, then rows of numbers. The first column is the x axis, and each other is a line
    table: PathBuf,
    /// The chart's title
    #[arg(long)]
    title: String,
    /// The y axis's label
    #[arg(long)]
    unit: String,
    /// Use logarithmic axes
    #[arg(long)]
    log: bool,
    /// Draw a vertical line at each of these
    #[arg(long, value_delimiter = ',')]
    marks: Vec<f64>,
}

/// Draws the chart.
pub fn run(args: Args) -> Result<ExitCode> {
    let text = fs::read_to_string(&args.table)
        .with_context(|| format!("cannot read {}", args.table.display()))?;
    let mut rows = text.lines().map(|line| line.split(',').map(str::trim).collect::<Vec<_>>());
    let (header, rows) = (rows.next().context("the table is empty")?, rows.collect::<Vec<_>>());
    let place = |value: f64| if args.log { value.log10() } else { value };
    let cell = |row: &[&str], column: usize| {
        row.get(column)?.parse().ok().map(place).filter(|value| value.is_finite())
    };
    let line = |column| rows.iter().filter_map(|row| cell(row, 0).zip(cell(row, column))).collect();
    let lines: Vec<Vec<_>> = (1..header.len()).map(line).collect();
    ensure!(lines.iter().any(|line| !line.is_empty()), "the table has no numbers");
    let span = |coordinate: fn(&(f64, f64)) -> f64| {
        let values = || lines.iter().flatten().map(coordinate);
        let (low, high) = (values().fold(f64::MAX, f64::min), values().fold(f64::MIN, f64::max));
        if args.log { low.floor()..high.floor() + 1.0 } else { low.min(0.0)..high * 1.05 }
    };
    let (across, up) = (span(|point| point.0), span(|point| point.1));

    let path = args.table.with_extension("svg");
    let area = SVGBackend::new(&path, (760, 380)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(&args.title, ("sans-serif", 20))
        .margin(20)
        .x_label_area_size(40)
        .y_label_area_size(60)
        .build_cartesian_2d(across.clone(), up.clone())?;
    let label = |value: &f64| {
        let value = if args.log { 10_f64.powf(*value) } else { *value };
        ((value * 1e4).round() / 1e4).to_string()
    };
    let ticks = |span: &std::ops::Range<f64>| {
        if args.log { (span.end - span.start) as usize + 1 } else { 8 }
    };
    let mut mesh = chart.configure_mesh();
    mesh.x_desc(header[0]).y_desc(&args.unit).max_light_lines(0).label_style(("sans-serif", 15));
    mesh.x_labels(ticks(&across)).y_labels(ticks(&up));
    mesh.x_label_formatter(&label).y_label_formatter(&label).draw()?;
    for x in args.marks.iter().copied().map(place) {
        chart.draw_series(LineSeries::new([(x, up.start), (x, up.end)], BLACK.mix(0.6)))?;
    }
    for ((points, name), colour) in lines.iter().zip(&header[1..]).zip(COLOURS.iter().cycle()) {
        let style = colour.stroke_width(2);
        let series = chart.draw_series(LineSeries::new(points.iter().copied(), style))?;
        series.label(*name).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 15));
    legend.background_style(WHITE.mix(0.85)).draw()?;
    area.present()?;
    Ok(ExitCode::SUCCESS)
}
