package model

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// modelNamePattern splits a lower-case name into the model and its snapshot, such as -2024-08-06, @20250929, -2411 or -001.
// It drops a vendor's path, the region of a Bedrock inference profile, and the alias "latest".
var modelNamePattern = regexp.MustCompile(`(?s)^(?:.*/)?(?:(?:us|eu|apac|global)\.)?(.*?)(?:[-:]latest|[-@](\d{4}-\d\d-\d\d|\d{8}|\d{4}|0\d\d))?$`)

// UnexpectedModelError is the cause of an EndpointError if another model has answered than the settings name.
type UnexpectedModelError struct{ Requested, Reported string }

func (e *UnexpectedModelError) Error() string {
	return fmt.Sprintf("model endpoint answered with model %q instead of %q (disable the gateway's fallback, or add the name to accepted_models in model.json if it is the same model)", e.Reported, e.Requested)
}

// isSameModel reports whether two names can denote the same weights. Two different snapshots cannot.
func isSameModel(first, second string) bool {
	a, b := modelNamePattern.FindStringSubmatch(strings.ToLower(first)), modelNamePattern.FindStringSubmatch(strings.ToLower(second))
	return a[1] == b[1] && (a[2] == b[2] || a[2] == "" || b[2] == "")
}

// AcceptsModel reports whether a response that names this model may vote.
func (s *Settings) AcceptsModel(name string) bool {
	return isSameModel(s.Model, name) || slices.ContainsFunc(s.AcceptedModels, func(accepted string) bool { return isSameModel(accepted, name) })
}

// checkModelName accepts an empty name, which is that of a response without the member.
func (c *configuration) checkModelName(name string) error {
	if name == "" || name == c.Model || len(name) <= maxModelNameBytes && c.AcceptsModel(name) {
		return nil
	}
	return &EndpointError{Cause: &UnexpectedModelError{Requested: c.Model, Reported: name[:min(len(name), maxModelNameBytes)]}}
}
