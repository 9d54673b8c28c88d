// Package policystore keeps the policies that the log has adopted, for the attempts, resolutions and audits that pin them.
package policystore
