//! A part of a listing.

/// Some of the names under a prefix.
#[derive(Clone, Copy, Debug)]
pub struct Page<'a> {
    /// It is empty, or ends in `/`.
    pub prefix: &'a str,
    /// Every name of the page comes after this.
    pub after: &'a str,
    /// No name of the page comes after this.
    pub last: Option<&'a str>,
    /// The page has no more names than this.
    pub names_max: usize,
}

impl<'a> Page<'a> {
    /// The whole listing.
    pub fn all(prefix: &'a str) -> Self {
        Page { prefix, after: "", last: None, names_max: usize::MAX }
    }

    /// A page that has room for these names, which are in order, and for few others.
    pub fn around(names: &'a [String]) -> Option<Self> {
        let (first, last) = names.first().zip(names.last())?;
        let mut folders = first.rmatch_indices('/').map(|(slash, _)| &first[..=slash]);
        let prefix = folders.find(|&folder| last.starts_with(folder)).unwrap_or_default();
        let after = &first[..first.char_indices().last().map_or(0, |(at, _)| at)];
        Some(Page { after, last: Some(last), ..Page::all(prefix) })
    }

    /// Whether this name, which has the prefix, lies within the page's bounds.
    pub fn spans(&self, name: &str) -> bool {
        name > self.after && !self.ends_before(name)
    }

    /// Whether this name lies beyond the page.
    pub fn ends_before(&self, name: &str) -> bool {
        self.last.is_some_and(|last| last < name)
    }
}
