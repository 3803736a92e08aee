//! The tray's icon: a coloured disc with a mark, so that it needs no theme and no eye for colour.

use crate::summary::Tone;

const SIDE: i32 = 48;
const STROKE_RADIUS: f32 = 3.0;

type Point = (f32, f32);

pub fn of(tone: Tone) -> ksni::Icon {
    let (colour, strokes): ([u8; 3], &[(Point, Point)]) = match tone {
        Tone::Good => ([31, 138, 104], &[((14., 25.), (21., 32.)), ((21., 32.), (34., 17.))]),
        Tone::Unknown => ([112, 122, 117], &[((15., 24.), (33., 24.))]),
        Tone::Busy => (
            [47, 116, 189],
            &[((24., 35.), (24., 14.)), ((15., 22.), (24., 13.)), ((33., 22.), (24., 13.))],
        ),
        Tone::Warning => ([196, 122, 8], &[((24., 12.), (24., 26.)), ((24., 35.), (24., 35.5))]),
        Tone::Bad => ([196, 56, 42], &[((16., 16.), (32., 32.)), ((32., 16.), (16., 32.))]),
    };
    let middle = SIDE as f32 / 2.;
    let pixels = (0..SIDE * SIDE).flat_map(|index| {
        let at = ((index % SIDE) as f32 + 0.5, (index / SIDE) as f32 + 0.5);
        let disc = (middle - 1. - (at.0 - middle).hypot(at.1 - middle)).clamp(0., 1.);
        let nearest = strokes.iter().map(|stroke| distance(at, *stroke)).fold(f32::MAX, f32::min);
        let white = (STROKE_RADIUS + 0.5 - nearest).clamp(0., 1.);
        let [red, green, blue] = colour.map(|part| part + (f32::from(255 - part) * white) as u8);
        [(255. * disc) as u8, red, green, blue]
    });
    ksni::Icon { width: SIDE, height: SIDE, data: pixels.collect() }
}

fn distance(at: Point, (from, to): (Point, Point)) -> f32 {
    let ((x, y), (dx, dy)) = ((at.0 - from.0, at.1 - from.1), (to.0 - from.0, to.1 - from.1));
    let along = ((x * dx + y * dy) / (dx * dx + dy * dy)).clamp(0., 1.);
    (x - along * dx).hypot(y - along * dy)
}
