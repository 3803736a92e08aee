//! Codes as people scan and copy them.

use cranny_words::for_paper;
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};

/// What comes before the line that has a code for a new device, or a link.
pub fn first_step(code: &str) -> &'static str {
    match code.contains('#') {
        true => "Open this in the new device's browser:\n",
        false => "On the new device, run `cranny init DEVICE`, and then:\n",
    }
}

/// The code or link as text for a terminal, in black on white whatever the terminal's own colours.
pub fn qr(code: &str, columns: usize) -> Option<String> {
    let (address, code) = code.split_at(code.rfind('#').map_or(0, |at| at + 1));
    qr_after(address, code, columns)
}

fn qr_after(address: &str, code: &str, columns: usize) -> Option<String> {
    // Capitals fit QR's alphanumeric mode, which is a third smaller. Parsing ignores case.
    let qr = QrCode::with_error_correction_level(
        [address, &code.to_ascii_uppercase()].concat(),
        EcLevel::L,
    )
    .ok()?;
    let picture = qr.render::<Dense1x2>().build();
    let width = picture.lines().next()?.chars().count();
    if width > columns {
        return Some(format!("(A window {width} columns wide would also show a QR code.)"));
    }
    Some(picture.lines().map(|line| format!("\x1b[30;107m{line}\x1b[0m\n")).collect())
}

/// A code to keep: for a camera and a pen in a terminal of this width, and otherwise on one line.
pub fn as_shown(code: &str, columns: Option<usize>) -> String {
    as_shown_after("", code, columns)
}

/// The same, where a camera is to read an address before the code.
pub fn as_shown_after(address: &str, code: &str, columns: Option<usize>) -> String {
    let Some(columns) = columns else { return code.to_owned() };
    qr_after(address, code, columns).map(|picture| picture + "\n").unwrap_or_default()
        + &for_paper(code)
}
