//! A secret that is replaced in three steps, between which every node loads the result.
//!
//! `prepare` makes a new secret valid beside the active one, `switch` makes it the active one, and `finish` makes
//! the old one invalid. A node that is one step behind another therefore accepts whatever the other presents.

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RotationStep {
    /// Generate the new secret, and accept both.
    Prepare,
    /// Use the new secret.
    Switch,
    /// Stop accepting the old secret.
    Finish,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Standby {
    Next(String),
    Previous(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RotatingSecret {
    pub active: String,
    standby: Option<Standby>,
}

impl RotatingSecret {
    pub fn new(active: String) -> Self {
        Self { active, standby: None }
    }

    pub fn get_standby_secret(&self) -> Option<&str> {
        self.standby.as_ref().map(|(Standby::Next(secret) | Standby::Previous(secret))| secret.as_str())
    }

    /// Returns the secret that `switch` makes the active one.
    pub fn get_next_secret(&self) -> Option<&str> {
        self.get_standby_secret().filter(|_| matches!(self.standby, Some(Standby::Next(_))))
    }

    pub fn iter_valid_secrets(&self) -> impl Iterator<Item = &str> {
        [self.active.as_str()].into_iter().chain(self.get_standby_secret())
    }

    /// Returns the state before the latest `prepare` or `switch`, or an equal one if no rotation is unfinished.
    pub fn revert_step(&self) -> Self {
        match &self.standby {
            Some(Standby::Previous(previous)) => {
                Self { active: previous.clone(), standby: Some(Standby::Next(self.active.clone())) }
            }
            _ => Self::new(self.active.clone()),
        }
    }

    /// Performs `step`, and returns `false` if it repeats the previous step and so changes nothing.
    pub fn apply_step(
        &mut self,
        step: RotationStep,
        generate_secret: impl FnOnce() -> Result<String>,
    ) -> Result<bool> {
        use RotationStep::{Finish, Prepare, Switch};
        self.standby = match (step, &self.standby) {
            (Prepare, None) => Some(Standby::Next(generate_secret()?)),
            (Switch, Some(Standby::Next(next))) => {
                Some(Standby::Previous(std::mem::replace(&mut self.active, next.clone())))
            }
            (Finish, Some(Standby::Previous(_))) => None,
            (Prepare, Some(Standby::Next(_))) | (Switch, Some(Standby::Previous(_))) | (Finish, None) => {
                return Ok(false);
            }
            (Prepare, Some(Standby::Previous(_))) => bail!("the step is `prepare`, expected `finish` first"),
            (Switch, None) => bail!("the step is `switch`, expected `prepare` first"),
            (Finish, Some(Standby::Next(_))) => bail!("the step is `finish`, expected `switch` first"),
        };
        Ok(true)
    }
}
