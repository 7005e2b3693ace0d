# F3: padding from a rule's stack

The project's own tests found it, and the review of 1c83617 traced its cause.

## How it showed

`simulation_replays` failed now and then: a seed gave another trace the second time.

## The cause

Agents and letters were copied whole from a rule's stack, with whatever their padding held. No digest saw that, but frames and saves that hold such bytes
compress to other lengths, and so arrive at other simulated times.

Protobuf's maps, whose order varies, were a second suspect. Only the record, entries and control messages hold one. The first two are written with `canonical_bytes`,
the order does not change a message's length, and each loop over a map sorts it, or gives the same in any order.

## The fix

The plug-in copies only the fields, onto zeros: of founders, added agents, children, letters and defaults. It does so to each agent after its rule too, since assigning
a struct may copy padding. That is safe because the lists of fields are [known to be whole](w9-misread-structs.md). The engine does not do it, since
an earlier plug-in may have fields that it does not list, and zeroing those would change its results.

`Padding.IsZeroInFoundersChildrenAssignedAgentsAndLetters` runs a model that fills all its padding with rubbish.

## What it costs

At first, two copies of each agent in each step, for the kinds that have padding; [now only the gaps are written](../padding-alone.md). No format changes.
