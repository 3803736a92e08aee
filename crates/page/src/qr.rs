//! Codes for a camera.

use qrcode::{EcLevel, QrCode};

/// The rows of a code's picture, with `#` for black. A code that is too long has none.
pub fn rows(code: &str) -> Vec<String> {
    let qr = QrCode::with_error_correction_level(code, EcLevel::L);
    let picture =
        qr.map(|qr| qr.render().quiet_zone(false).dark_color('#').light_color(' ').build());
    picture.unwrap_or_default().lines().map(str::to_owned).collect()
}
