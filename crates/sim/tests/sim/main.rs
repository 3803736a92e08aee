//! The engine's tests on virtual time, gathered in one binary.

mod absence;
mod back_doors;
mod branches;
mod bulk;
mod closings;
mod credentials;
mod drift;
mod envelope;
mod feuds;
mod forks;
mod hostile;
mod leftovers;
mod links;
mod merge;
mod news;
mod outages;
mod overload;
mod pairing;
mod races;
mod recovery;
mod regressions;
mod script;
mod seeds;
mod signpost;
mod vandals;
mod world;
