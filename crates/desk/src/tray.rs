//! The icon in the desktop's panel.

use ksni::{Handle, Icon, MenuItem, ToolTip, TrayMethods, menu::StandardItem};

use crate::{picture, summary::Summary};

/// The icon is there until this is dropped.
pub struct Tray(Option<Handle<Item>>);

impl Tray {
    /// At login the panel may start later than Cranny, and then still gets the icon.
    pub async fn start(open_page: impl Fn() + Send + 'static) -> Self {
        let item = Item { summary: Summary::of(None, &[]), open_page: Box::new(open_page) };
        Self(item.assume_sni_available(true).spawn().await.ok())
    }

    pub async fn show(&self, summary: Summary) {
        if let Some(handle) = &self.0 {
            handle.update(|item| item.summary = summary).await;
        }
    }
}

impl Drop for Tray {
    fn drop(&mut self) {
        drop(self.0.as_ref().map(Handle::shutdown));
    }
}

struct Item {
    summary: Summary,
    open_page: Box<dyn Fn() + Send>,
}

impl ksni::Tray for Item {
    fn id(&self) -> String {
        "cranny".into()
    }

    fn title(&self) -> String {
        format!("Cranny: {}", self.summary.words)
    }

    fn tool_tip(&self) -> ToolTip {
        ToolTip { title: self.title(), ..ToolTip::default() }
    }

    fn icon_pixmap(&self) -> Vec<Icon> {
        vec![picture::of(self.summary.tone)]
    }

    fn activate(&mut self, _x: i32, _y: i32) {
        (self.open_page)();
    }

    fn menu(&self) -> Vec<MenuItem<Self>> {
        let (label, activate) =
            (self.summary.words.clone(), Box::new(|it: &mut Self| (it.open_page)()));
        vec![
            StandardItem { label, enabled: false, ..Default::default() }.into(),
            StandardItem { label: "Open Cranny".into(), activate, ..Default::default() }.into(),
        ]
    }
}
