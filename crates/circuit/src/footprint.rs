//! What a circuit's slices take in memory.

use serde::{Deserialize, Serialize};

use crate::{Layout, Shape};

/// Upper bounds over a circuit's active slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Whether each slice has a template of its own. If not, they share a few.
    pub own_templates: bool,
    /// How many templates they share, if they do.
    #[serde(default)]
    pub templates: u32,
    /// The variables of a template.
    pub variables: u32,
    /// The distinct gates of a template.
    pub gates: u32,
    /// The links of a slice.
    pub links: u32,
    /// What the circuit itself holds for each template in use, beside the template: a plan for solving it, say.
    pub other_bytes: usize,
    /// A few slices that are unlike the others, if there are any. `templates` and `links` leave them out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rare: Option<RareSlices>,
}

/// A few slices that share one more template. A worker plans for them once, and not for each slice that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RareSlices {
    /// The links of all of them together.
    pub links: u32,
}

impl Footprint {
    /// That of a step repeated through every slice: one template, a variable a row, and few gates and links.
    pub fn typical(shape: &Shape) -> Self {
        Footprint {
            own_templates: false,
            templates: 1,
            variables: shape.rows() as u32,
            gates: 512,
            links: 16,
            other_bytes: 0,
            rare: None,
        }
    }

    /// How many templates the slices share, with that of the rare slices. It is at least one.
    pub fn shared_templates(&self) -> usize {
        self.templates.max(1) as usize + usize::from(self.rare.is_some())
    }

    /// These bounds, raised where `layout` is beyond them.
    #[must_use]
    pub fn covering<F>(self, layout: &Layout<F>) -> Self {
        Footprint {
            variables: self.variables.max(layout.template.variables),
            gates: self.gates.max(layout.template.gates.len() as u32),
            links: self.links.max(layout.links.len() as u32),
            ..self
        }
    }
}
